//! Measures how soon the status and the shipped alert rules name each fault, and clear again.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde::Serialize;
use serde_json::{Value, json};
use veract_cluster::{Cluster, LocalNode};

use super::{Fault, FaultInjector};
use crate::dishonest::Behavior;

const MAX_NAMING_TIME: Duration = Duration::from_secs(10);
/// Covers the naming, a scrape, an evaluation and the 10 s for which an alert is pending.
const FAULT_DURATION: Duration = Duration::from_secs(30);
const CLEARING_TIMEOUT: Duration = Duration::from_secs(90);
const RESTART_KINDS: [&str; 4] = ["node_down", "node_unready", "no_scheduler", "no_committee"];
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Times are in seconds since the fault began or, for clearing, since it ended.
#[derive(Default, Serialize)]
pub struct AlertReport {
    pub passed: bool,
    fault: String,
    failed_nodes: Vec<String>,
    naming_time: Option<f64>,
    problem_kinds: BTreeSet<String>,
    alert_time: Option<f64>,
    alerts: BTreeSet<String>,
    status_clearing_time: Option<f64>,
    alert_clearing_time: Option<f64>,
}

pub fn list_all_faults() -> Vec<Fault> {
    let leader_faults = [
        Fault::KillLeader,
        Fault::PauseLeader,
        Fault::LoseUncertifiedBlocks,
        Fault::LoseUncertifiedProposals,
    ];
    let behaviors = Behavior::value_variants().iter().copied().map(Fault::Dishonest);
    Fault::REPEATABLE.into_iter().chain(leader_faults).chain(behaviors).collect()
}

/// `network status` and a Prometheus with the files of `deploy/`.
struct Observer<'a> {
    executable: &'a Path,
    directory: PathBuf,
    prometheus: Child,
    alerts_url: String,
}

impl<'a> Observer<'a> {
    fn start(executable: &'a Path, cluster: &Cluster) -> Result<Self> {
        let directory = cluster.directory().0.clone();
        let targets = cluster.nodes().into_iter().map(|node| node.http_url.replace("http://", ""));
        fs::write(
            directory.join("targets.json"),
            json!([{ "targets": Vec::from_iter(targets) }]).to_string(),
        )?;
        fs::write(
            directory.join("prometheus.yml"),
            include_str!("../../../../deploy/prometheus.yml"),
        )?;
        fs::write(directory.join("alerts.yml"), include_str!("../../../../deploy/alerts.yml"))?;
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let prometheus = Command::new("prometheus")
            .args([
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=prometheus",
                "--log.level=error",
            ])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(&directory)
            .spawn()
            .context("cannot run prometheus")?;
        Ok(Self {
            executable,
            directory,
            prometheus,
            alerts_url: format!("http://{address}/api/v1/alerts"),
        })
    }

    fn run_command(&self, arguments: &str) -> Result<Value> {
        let mut command = Command::new(self.executable);
        command.args(arguments.split(' ')).args(["--json", "--network", "network.toml"]);
        let output = command.current_dir(&self.directory).stderr(Stdio::null()).output()?;
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    /// Returns the kind of each problem that is more than a notice, with its nodes.
    fn list_problems(&self) -> Result<Vec<(String, Value)>> {
        let status = self.run_command("network status")?;
        let problems = status["problems"].as_array().context("the status has no problems")?;
        let problems = problems.iter().filter(|problem| problem["severity"] != "notice");
        Ok(problems.map(|problem| (get_text(&problem["kind"]), problem["nodes"].clone())).collect())
    }

    /// Returns the names of the firing alerts. The load traps on purpose, and the disk is not ours.
    fn list_alerts(&self) -> Result<BTreeSet<String>> {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let body: Value =
            serde_json::from_reader(agent.get(&self.alerts_url).call()?.into_body().into_reader())?;
        let alerts = body["data"]["alerts"].as_array().into_iter().flatten();
        let names = alerts
            .filter(|alert| alert["state"] == "firing")
            .map(|alert| get_text(&alert["labels"]["alertname"]));
        Ok(names
            .filter(|name| !["VeractDiskLow", "VeractFrequentTraps"].contains(&&**name))
            .collect())
    }

    /// Returns the times until the status is healthy, and until no alert fires.
    fn wait_until_clear(&self) -> [Option<f64>; 2] {
        let (start_time, mut times) = (Instant::now(), [None; 2]);
        while times.contains(&None) && start_time.elapsed() < CLEARING_TIMEOUT {
            let is_healthy = self.list_problems().is_ok_and(|problems| problems.is_empty());
            let is_quiet = self.list_alerts().is_ok_and(|alerts| alerts.is_empty());
            for (time, is_clear) in times.iter_mut().zip([is_healthy, is_quiet]) {
                *time = time.or(Some(get_seconds(start_time))).filter(|_| is_clear);
            }
            sleep(POLL_INTERVAL);
        }
        times
    }
}

impl Drop for Observer<'_> {
    fn drop(&mut self) {
        let _ = self.prometheus.kill().and_then(|()| self.prometheus.wait());
    }
}

fn get_text(value: &Value) -> String {
    value.as_str().unwrap_or_default().to_owned()
}

fn get_seconds(start_time: Instant) -> f64 {
    (start_time.elapsed().as_secs_f64() * 10.0).round() / 10.0
}

impl FaultInjector {
    /// Holds `fault` until an alert can fire, and heals it. `executable` is the `veract` binary.
    pub fn measure_alerts(&mut self, executable: &Path, fault: Fault) -> Result<AlertReport> {
        let observer = Observer::start(executable, &self.cluster)?;
        ensure!(
            !observer.wait_until_clear().contains(&None),
            "the network is not healthy at first"
        );
        let nodes = self.choose_nodes(fault)?;
        let failed_nodes = self.list_failed_nodes(fault, &nodes);
        let mut report =
            AlertReport { fault: format!("{fault:?}"), failed_nodes, ..AlertReport::default() };
        // These faults restart their nodes at once, which no alert rule is meant to report.
        let is_momentary = matches!(
            fault,
            Fault::OldDisk
                | Fault::KillAllAndLoseDisks
                | Fault::LoseUncertifiedBlocks
                | Fault::LoseUncertifiedProposals
        );
        let is_dishonest = matches!(fault, Fault::Dishonest(_));
        let duration = if is_momentary { Duration::ZERO } else { FAULT_DURATION };
        self.start_delay = FAULT_DURATION - duration;
        std::thread::scope(|scope| {
            let start_time = Instant::now();
            let injection = scope.spawn(|| self.inject_fault(fault, &nodes, duration));
            while !injection.is_finished() {
                let mut problems = observer.list_problems()?;
                // A node restarts in order to become dishonest, and that must not count as its naming.
                problems.retain(|(kind, _)| !is_dishonest || !RESTART_KINDS.contains(&&**kind));
                let is_named = |name: &String| {
                    problems.iter().any(|(_, nodes)| {
                        nodes.as_array().is_some_and(|nodes| nodes.contains(&json!(name)))
                    })
                };
                if report.naming_time.is_none() && report.failed_nodes.iter().all(is_named) {
                    report.naming_time = Some(get_seconds(start_time));
                }
                report.problem_kinds.extend(problems.into_iter().map(|(kind, _)| kind));
                report.alerts.extend(observer.list_alerts()?);
                if !report.alerts.is_empty() {
                    report.alert_time.get_or_insert(get_seconds(start_time));
                }
                sleep(POLL_INTERVAL);
            }
            injection.join().expect("the injection does not panic")
        })?;
        if is_dishonest {
            self.replace_dishonest_node(&observer, &nodes[0])?;
        }
        [report.status_clearing_time, report.alert_clearing_time] = observer.wait_until_clear();
        report.passed =
            report.naming_time.is_some_and(|time| time <= MAX_NAMING_TIME.as_secs_f64())
                && [report.alert_time, report.status_clearing_time, report.alert_clearing_time]
                    .iter()
                    .all(Option::is_some);
        Ok(report)
    }

    fn list_failed_nodes(&self, fault: Fault, chosen: &[LocalNode]) -> Vec<String> {
        let get_names =
            |nodes: &[LocalNode]| Vec::from_iter(nodes.iter().map(|node| node.name.clone()));
        match fault {
            Fault::KillAll | Fault::KillAllAndLoseDisks => get_names(&self.cluster.nodes()),
            // The chosen nodes are those that run.
            Fault::IncompleteRestart | Fault::EmptyMajority => {
                let mut names = get_names(&self.list_honest_nodes(Some(chosen[0].role)));
                names.retain(|name| !get_names(chosen).contains(name));
                names
            }
            _ => get_names(chosen),
        }
    }

    /// Restarts `node` honestly. A conviction is permanent, so a new node then replaces it.
    fn replace_dishonest_node(&mut self, observer: &Observer, node: &LocalNode) -> Result<()> {
        let problems = observer.list_problems()?;
        self.dishonest_nodes.clear();
        if problems.iter().all(|(kind, _)| kind != "convicted") {
            return Ok(self.cluster.start_node(&node.name)?);
        }
        observer.run_command(&format!(
            "network add-node --role {} --host 127.0.0.1 --name new",
            node.role
        ))?;
        observer.run_command("cluster up --dir .").map(drop)
    }
}
