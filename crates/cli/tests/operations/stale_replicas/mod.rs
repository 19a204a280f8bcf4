//! Every command and route, and the clients' calls, beside a storage node that answers from an old state. Each gives the true
//! answer, a prefix that names its end, or "unavailable".

mod clients;
mod network;
mod table;

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::thread;
use std::time::Duration;

use serde_json::Value;

use self::network::{Fault, StaleNetwork};
use self::table::{COMMANDS, Claim, ROUTES};
use crate::support::*;

/// Above the timeout of a gateway's client.
const HTTP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq)]
enum Answer {
    Success(String),
    Refusal(String),
    Unavailable(String),
    Other(String),
}

/// A caller, which reaches some of the storage nodes.
#[derive(Clone, Copy, Debug)]
enum Caller<'a> {
    /// The command line, with the file that lists the ports which it cannot reach.
    Command(&'a str),
    /// The Rust or Python client, with such a file.
    Client(&'a str),
    /// The gateway of the node with this name.
    Gateway(&'a str),
}

fn run_command(network: &StaleNetwork, port_file: &str, arguments: &str) -> Answer {
    let output = network.build_partitioned_command(port_file, arguments).output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(String::from_utf8);
    let (stdout, stderr) = (stdout.unwrap(), stderr.unwrap());
    match output.status.code() {
        Some(0) => Answer::Success(stdout),
        Some(2) => Answer::Refusal(stdout + &stderr),
        Some(3) => Answer::Unavailable(stdout + &stderr),
        _ => Answer::Other(stdout + &stderr),
    }
}

fn run_client_call(network: &StaleNetwork, port_file: &str, text: &str) -> Answer {
    let mut command = clients::build_call(text);
    network::set_partition(&mut command, port_file);
    let output = command.current_dir(network.path()).output().unwrap();
    let text = String::from_utf8(output.stderr).unwrap();
    match output.status.code() {
        Some(0) => Answer::Success(text),
        Some(2) => Answer::Refusal(text),
        Some(3) => Answer::Unavailable(text),
        _ => Answer::Other(text),
    }
}

/// `request` is the method, the path and any body. Of an event stream it returns the first event, and of
/// a proof file the verdict.
fn send_request(network: &StaleNetwork, name: &str, request: &str) -> Answer {
    let builder = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let agent: ureq::Agent = builder.timeout_global(Some(HTTP_TIMEOUT)).build().into();
    let mut parts = request.splitn(3, ' ');
    let [method, path, body] = [(); 3].map(|()| parts.next().unwrap_or_default());
    let url = network.cluster.find_node(name).unwrap().http_url + path;
    let response = match (method, body.strip_prefix('@')) {
        ("GET", _) => agent.get(url).call(),
        (_, Some(file)) => agent.post(url).send(std::fs::read(network.path().join(file)).unwrap()),
        (_, None) => agent.post(url).content_type("application/json").send(body),
    };
    let (parts, mut body) = response.unwrap().into_parts();
    let text = if parts.status == 200 && path.contains("/events") {
        let mut lines = BufReader::new(body.as_reader()).lines().map(Result::unwrap);
        lines.find_map(|line| Some(line.strip_prefix("data:")?.to_owned())).unwrap()
    } else {
        let bytes = body.read_to_vec().unwrap();
        if bytes.starts_with(b"VERACTPF") {
            let file = network.fill_template("{nonce}.proof");
            std::fs::write(network.path().join(&file), bytes).unwrap();
            return run_command(network, network::HEALTHY, &format!("verify --file {file}"));
        }
        String::from_utf8_lossy(&bytes).into_owned()
    };
    match parts.status.as_u16() {
        200 if !text.contains(r#""kind":"unavailable""#) => Answer::Success(text),
        400 => Answer::Refusal(text),
        // "Not found" means unknown.
        200 | 404 | 503 => Answer::Unavailable(text),
        _ => Answer::Other(text),
    }
}

/// Makes the calls of `rows` concurrently, since an unavailable one takes its whole timeout.
fn call_all(network: &StaleNetwork, caller: Caller, rows: &[(&str, Claim)]) -> Vec<Answer> {
    let call = |template: &str| {
        let text = network.fill_template(template);
        match caller {
            Caller::Command(port_file) => run_command(network, port_file, &text),
            Caller::Client(port_file) => run_client_call(network, port_file, &text),
            Caller::Gateway(name) => send_request(network, name, &text),
        }
    };
    thread::scope(|scope| {
        let tasks = Vec::from_iter(rows.iter().map(|(text, _)| scope.spawn(|| call(text))));
        tasks.into_iter().map(|task| task.join().unwrap()).collect()
    })
}

/// Returns every value of the field `name`, at any depth of the JSON values in `text`.
fn list_field_values(text: &str, name: &str) -> Vec<String> {
    let values = serde_json::Deserializer::from_str(text).into_iter::<Value>();
    let (mut pending, mut found) = (Vec::from_iter(values.map_while(Result::ok)), Vec::new());
    while let Some(value) = pending.pop() {
        match value {
            Value::Array(items) => pending.extend(items),
            Value::Object(mut fields) => {
                found.extend(fields.remove(name).map(|value| value.to_string()));
                pending.extend(fields.into_values());
            }
            _ => {}
        }
    }
    found.sort();
    found
}

fn is_allowed(network: &StaleNetwork, claim: Claim, answer: &Answer, expected: &Answer) -> bool {
    match (claim, answer, expected) {
        (_, Answer::Unavailable(_), _) | (Claim::Refused, Answer::Refusal(_), _) => true,
        (
            Claim::Complete(field) | Claim::Entries(field),
            Answer::Success(text),
            Answer::Success(expected),
        ) => list_field_values(text, field) == list_field_values(expected, field),
        (Claim::Prefix(field), Answer::Success(text), _) => {
            !list_field_values(text, field).is_empty()
        }
        (Claim::Immutable, Answer::Success(_), _) => answer == expected,
        (Claim::Stored, Answer::Success(text), _) => {
            let ids = list_field_values(text, "message_id");
            let is_stored = |id: &String| {
                let arguments = format!("trace {}", id.trim_matches('"'));
                matches!(run_command(network, network::HEALTHY, &arguments), Answer::Success(_))
            };
            !ids.is_empty() && ids.iter().all(is_stored)
        }
        (Claim::Diagnosis, Answer::Success(_) | Answer::Other(_), _) => true,
        _ => false,
    }
}

/// Calls the rows of `table` whose claim `is_selected` as each of `callers`, and returns the wrong answers.
fn list_violations(
    network: &StaleNetwork,
    (table, reference): (&[(&'static str, Claim)], Caller),
    callers: &[Caller],
    is_selected: impl Fn(Caller, Claim) -> bool + Sync,
) -> Vec<String> {
    let is_read = |claim| {
        matches!(claim, Claim::Complete(_) | Claim::Entries(_) | Claim::Immutable | Claim::Refused)
    };
    let reads = Vec::from_iter(
        table
            .iter()
            .copied()
            .filter(|(_, claim)| is_read(*claim) && is_selected(reference, *claim)),
    );
    let expected = call_all(network, reference, &reads);
    for ((text, claim), answer) in reads.iter().zip(&expected) {
        let is_expected = match (claim, answer) {
            (Claim::Complete(field) | Claim::Entries(field), Answer::Success(text)) => {
                !list_field_values(text, field).is_empty()
            }
            (Claim::Immutable, Answer::Success(_)) | (Claim::Refused, Answer::Refusal(_)) => true,
            _ => false,
        };
        assert!(is_expected, "`{text}` without the stale node gives {answer:?}");
    }
    let check_caller = |caller: Caller| {
        let rows = table.iter().copied();
        let rows = rows.filter(|(_, claim)| claim.is_called() && is_selected(caller, *claim));
        let (rows, no_answer) = (Vec::from_iter(rows), Answer::Other(String::new()));
        let answers = rows.iter().zip(call_all(network, caller, &rows));
        let describe_violation = |(row @ (text, claim), answer): (&(&str, Claim), Answer)| {
            let index = reads.iter().position(|read| read == row);
            let expected = index.map_or(&no_answer, |index| &expected[index]);
            let shows_loss = matches!(&answer, Answer::Success(text) if network.has_lost_id(text));
            (shows_loss || !is_allowed(network, *claim, &answer, expected))
                .then(|| format!("{caller:?}, `{text}`: {answer:.600?}, expected {claim:?}"))
        };
        Vec::from_iter(answers.filter_map(describe_violation))
    };
    thread::scope(|scope| {
        let start_check = |caller| scope.spawn(move || check_caller(caller));
        let tasks = Vec::from_iter(callers.iter().copied().map(start_check));
        Vec::from_iter(tasks.into_iter().flat_map(|task| task.join().unwrap()))
    })
}

fn assert_no_wrong_answer(fault: Fault) {
    let network = StaleNetwork::start(fault);
    let is_selected = |caller: Caller, claim| {
        let is_in_minority = match caller {
            Caller::Command(port_file) | Caller::Client(port_file) => {
                port_file == network::ONLY_STALE
            }
            Caller::Gateway(name) => name == network.stale_name && fault != Fault::FullDisk,
        };
        match claim {
            Claim::NeedsMajority => is_in_minority,
            // No node that the stale node's gateway reaches knows of the restore.
            Claim::Entries(_) | Claim::Prefix(_) | Claim::Diagnosis => {
                let is_command = !matches!(caller, Caller::Gateway(_));
                !is_in_minority
                    || fault != Fault::MissedRestore
                    || is_command && claim != Claim::Diagnosis
            }
            _ => true,
        }
    };
    let port_files = [network::ALL, network::WITHOUT_LEADER, network::ONLY_STALE];
    let (commands, clients) = (port_files.map(Caller::Command), port_files.map(Caller::Client));
    let client_calls = clients::list_calls();
    let gateways = [Caller::Gateway(&network.stale_name)];
    let mut violations = Vec::new();
    // Writes change what the reads return, so they follow them.
    for writes in [false, true] {
        let is_due = |caller: Caller, claim| {
            (claim == Claim::Stored) == writes && is_selected(caller, claim)
        };
        let check_routes =
            || list_violations(&network, (ROUTES, Caller::Gateway("compute-0")), &gateways, is_due);
        thread::scope(|scope| {
            let (routes, reference) =
                (scope.spawn(check_routes), Caller::Command(network::HEALTHY));
            violations.extend(list_violations(&network, (COMMANDS, reference), &commands, is_due));
            violations.extend(routes.join().unwrap());
        });
        let table = (&client_calls[..], Caller::Client(network::HEALTHY));
        violations.extend(list_violations(&network, table, &clients, is_due));
    }
    assert!(violations.is_empty(), "{}", violations.join("\n"));
    if fault == Fault::MissedRestore {
        let request = network.fill_template("GET /v1/processes/{process}/log");
        let log = send_request(&network, &network.stale_name, &request);
        expect_failure!(assert!(
            !matches!(&log, Answer::Success(text) if network.has_lost_id(text))
        ));
    }
}

#[test]
fn no_call_is_wrong_beside_an_isolated_replica() {
    assert_no_wrong_answer(Fault::Isolation);
}

#[test]
fn no_call_is_wrong_beside_a_leader_with_a_full_disk() {
    assert_no_wrong_answer(Fault::FullDisk);
}

#[test]
fn no_call_is_wrong_beside_a_node_that_missed_a_restore() {
    assert_no_wrong_answer(Fault::MissedRestore);
}

/// Returns the commands without subcommands at or below `command`, which is empty or ends with a space.
fn list_commands(command: &str) -> Vec<String> {
    let help = build_command(Path::new("."), &format!("{command}--help")).output().unwrap().stdout;
    let help = String::from_utf8(help).unwrap();
    let lines = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let names = lines.map_while(|line| line.split_whitespace().next());
    let names = Vec::from_iter(names.filter(|name| *name != "help"));
    if names.is_empty() {
        return vec![command.to_owned()];
    }
    names.iter().flat_map(|name| list_commands(&format!("{command}{name} "))).collect()
}

#[test]
fn every_command_has_a_row() {
    let has_row = |command: &String| {
        COMMANDS.iter().any(|(text, claim)| {
            let text = format!("{text} ");
            text.starts_with(command) || (*claim == Claim::Local && command.starts_with(&text))
        })
    };
    let commands = list_commands("");
    assert!(commands.iter().any(|command| command == "policy show "), "{commands:?}");
    assert_eq!(Vec::from_iter(commands.iter().filter(|command| !has_row(command))), [""; 0]);
}

#[test]
fn every_route_has_a_row() {
    let cluster = start_cluster(crate::user::MINIMAL_LAYOUT);
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = cluster.find_node("storage-0").unwrap().http_url + "/v1/openapi.json";
    let text = agent.get(url).call().unwrap().body_mut().read_to_string().unwrap();
    let document: Value = serde_json::from_str(&text).unwrap();
    let normalize_route = |route: &str| {
        let parts = route.split('/').map(|part| if part.starts_with('{') { "{}" } else { part });
        Vec::from_iter(parts).join("/")
    };
    let routes = document["paths"].as_object().unwrap().iter().flat_map(|(path, methods)| {
        let methods = methods.as_object().unwrap().keys();
        methods.map(move |method| normalize_route(&format!("{} {path}", method.to_uppercase())))
    });
    let rows = ROUTES.iter().map(|(text, _)| {
        normalize_route(&Vec::from_iter(text.split([' ', '?']).take(2)).join(" "))
    });
    assert_eq!(BTreeSet::from_iter(rows), BTreeSet::from_iter(routes));
}
