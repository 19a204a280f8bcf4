//! Transfers of owners, and keys that sign through a command.

use serde_json::json;
use veract_protocol::policy::{PolicyAction, PolicyCommand, Scope};

use crate::Fixture;

/// OpenSSL reads its input only from a file.
const SIGNER_SCRIPT: &str = r#"case $2 in
  public-key) openssl pkey -in "$1" -pubout -outform DER | tail -c 32 ;;
  sign) cat > "$1.input" && openssl pkeyutl -sign -rawin -inkey "$1" -in "$1.input" ;;
esac"#;

impl Fixture {
    fn generate_key(&self, path: &str) -> String {
        self.run_json(&["key", "generate", "--out", path])["public_key"].as_str().unwrap().into()
    }

    /// Returns the signer command of a new OpenSSL key.
    fn generate_external_key(&self, path: &str) -> String {
        self.write_file("signer.sh", SIGNER_SCRIPT.as_bytes());
        let mut command = std::process::Command::new("openssl");
        command.args(["genpkey", "-algorithm", "ed25519", "-out", path]);
        assert!(command.current_dir(&self.home_directory).status().unwrap().success());
        format!("sh signer.sh {path}")
    }
}

#[tokio::test]
async fn transfer_covers_control_later_children_and_commands_signed_earlier() {
    let fixture = Fixture::start();
    let [old, new] = ["old.key", "new.key"].map(|path| fixture.generate_key(path));
    let run_as = |key, arguments: &[&str]| fixture.run_json(&[arguments, &["--key", key]].concat());
    let spawned = run_as("old.key", &["spawn", "example:stress", "--controller", "self"]);
    let parent = spawned["process"].as_str().unwrap();
    let old_key =
        veract_config::read_key_file(&fixture.home_directory.path().join("old.key")).unwrap();
    let (history_id, pause) = (
        fixture.client.registry().history_id(),
        PolicyAction::Pause(Scope::Owner(old_key.public_key())),
    );

    let administrator = fixture.cluster.directory().administrator_key_file();
    let transfer = ["policy", "transfer-owner", &old, &new];
    assert_eq!(
        run_as(administrator.to_str().unwrap(), &transfer)["remaining"][0]["process"],
        parent
    );
    let error = fixture
        .client
        .submit_policy_command(PolicyCommand::sign(history_id, &old_key, 0, pause))
        .await;
    assert!(error.unwrap_err().to_string().contains("was replaced"));
    fixture.assert_failure(&["retire", parent, "--key", "old.key"], 2, "was replaced");
    let repeated = run_as("old.key", &transfer);
    assert_eq!(json!([repeated["passed"], repeated["remaining"]]), json!([[parent], []]));
    run_as("new.key", &["upgrade", parent, "example:stress"]);

    let data = format!("spawn {} inherit", veract_examples::STRESS.hash());
    let sent = run_as("new.key", &["send", parent, "--data", &data, "--wait"]);
    let child = sent["messages"][1]["process"].as_str().unwrap();
    fixture.assert_failure(&["pause", child, "--key", "old.key"], 2, "was replaced");
    assert_eq!(run_as("new.key", &["pause", child])["paused"], true);
    fixture.assert_failure(&["send", child], 2, "paused by the owner");
    assert_eq!(run_as("new.key", &["resume", child])["paused"], false);
    assert_eq!(fixture.run_json(&["policy", "show", child])["owners"][0]["transferred_to"], new);
    assert_eq!(fixture.run_json(&["audit"])["violation_count"], 0);
}

#[test]
fn transfer_lists_the_processes_that_another_key_controls() {
    let fixture = Fixture::start();
    let [old, thief, new] =
        ["old.key", "thief.key", "new.key"].map(|path| fixture.generate_key(path));
    let run_as = |key, arguments: &[&str]| fixture.run_json(&[arguments, &["--key", key]].concat());
    let [process, _] = ["self", &new].map(|controller| {
        let spawned = run_as("old.key", &["spawn", "example:stress", "--controller", controller]);
        spawned["process"].as_str().unwrap().to_owned()
    });
    let stolen =
        run_as("old.key", &["policy", "transfer-owner", &old, &thief, "--new-key", "thief.key"]);
    assert_eq!(stolen["passed"], json!([process]));

    let administrator = fixture.cluster.directory().administrator_key_file();
    let administrator = administrator.to_str().unwrap();
    let transfer = ["policy", "transfer-owner", &old, &new, "--key", administrator];
    let result = fixture.run_json(&transfer);
    assert_eq!(result["remaining"][0]["process"], process);
    assert_eq!(result["other_controllers"], json!([{ "process": process, "controller": thief }]));
    let (text, remedy) = (fixture.run_text(&transfer), format!("`veract policy revoke {thief}`"));
    assert!(text.contains(&process) && text.contains(&remedy), "{text}");

    let upgrade = ["upgrade", &process, "example:stress", "--key", "thief.key"];
    fixture.run_json(&upgrade);
    run_as(administrator, &["policy", "revoke", &thief]);
    fixture.assert_failure(&upgrade, 2, "revoked");
}

#[test]
fn administrator_takes_back_the_owners_of_earlier_rotations_and_names_the_thief() {
    let fixture = Fixture::start();
    let [first, second, thief, third] = ["first.key", "second.key", "thief.key", "third.key"]
        .map(|path| fixture.generate_key(path));
    let run_as = |key, arguments: &[&str]| fixture.run_json(&[arguments, &["--key", key]].concat());
    let spawned = run_as("first.key", &["spawn", "example:stress", "--controller", "self"]);
    let process = spawned["process"].as_str().unwrap();
    run_as("first.key", &["policy", "transfer-owner", &first, &second, "--new-key", "second.key"]);
    run_as("second.key", &["policy", "transfer-owner", &second, &thief, "--new-key", "thief.key"]);

    let administrator = fixture.cluster.directory().administrator_key_file();
    let result =
        run_as(administrator.to_str().unwrap(), &["policy", "transfer-owner", &second, &third]);
    assert_eq!(result["other_holders"], json!([{ "owner": thief, "holder": thief }]));
    assert_eq!(result["other_controllers"], json!([{ "process": process, "controller": thief }]));
    fixture.assert_failure(&["pause", process, "--key", "thief.key"], 2, "nor the owner");
    assert_eq!(run_as("third.key", &["pause", process])["paused"], true);
}

#[tokio::test]
async fn transfer_without_the_signature_of_the_new_key_is_refused() {
    let fixture = Fixture::start();
    let [old, new] = ["old.key", "new.key"].map(|path| fixture.generate_key(path));
    let transfer = ["policy", "transfer-owner", &old, &new, "--key", "old.key"];
    fixture.assert_failure(&transfer, 2, "--new-key");
    fixture.assert_failure(&[&transfer[..], &["--new-key", "old.key"]].concat(), 2, "expected NEW");
    let action =
        PolicyAction::TransferOwner { old: fixture.key.public_key(), new: new.parse().unwrap() };
    let error = fixture.client.change_policy(&fixture.key, action).await.unwrap_err();
    assert!(error.to_string().contains("has not signed"), "{error}");
    assert_eq!(fixture.run_json(&["policy", "show"])["owners"], json!([]));
}

#[test]
fn transfer_lists_the_processes_that_a_process_or_nobody_controls() {
    let fixture = Fixture::start();
    let [old, _, new] = ["old.key", "thief.key", "new.key"].map(|path| fixture.generate_key(path));
    let run_as = |key, arguments: &[&str]| fixture.run_json(&[arguments, &["--key", key]].concat());
    let spawn_as = |key, options: &[&str]| {
        let spawned = run_as(key, &[&["spawn", "example:stress", "--wait"], options].concat());
        spawned["process"].as_str().unwrap().to_owned()
    };
    let proxy = spawn_as("thief.key", &[]);
    spawn_as("old.key", &[]);
    let mut expected = [Some(proxy.as_str()), None].map(|controller| {
        let process = spawn_as("old.key", &["--controller", "self"]);
        run_as("old.key", &["set-controller", &process, controller.unwrap_or("none")]);
        json!({ "process": process, "controller": controller })
    });

    let transfer =
        ["policy", "transfer-owner", &old, &new, "--key", "old.key", "--new-key", "new.key"];
    let result = fixture.run_json(&transfer);
    let mut actual = result["other_controllers"].as_array().unwrap().clone();
    actual.sort_by_key(|item| item["process"].to_string());
    expected.sort_by_key(|item| item["process"].to_string());
    assert_eq!(actual, expected);
    let text = fixture.run_text(&transfer);
    assert!(text.contains(&format!("`veract pause {proxy}`")), "{text}");
    assert!(text.contains("has no controller"), "{text}");
}

#[test]
fn admission_of_a_replaced_key_says_that_it_stays_refused() {
    let fixture = Fixture::start();
    let [old, new] = ["old.key", "new.key"].map(|path| fixture.generate_key(path));
    fixture.run_json(&[
        "policy",
        "transfer-owner",
        &old,
        &new,
        "--key",
        "old.key",
        "--new-key",
        "new.key",
    ]);
    let administrator = fixture.cluster.directory().administrator_key_file();
    let admit = ["policy", "admit", &old, "--key", administrator.to_str().unwrap()];
    let output = fixture.build_command(&admit).output().unwrap();
    let warning = String::from_utf8(output.stderr).unwrap();
    assert!(
        output.status.success() && warning.contains(&format!("replaced by {new}")),
        "{warning}"
    );
    fixture.assert_failure(&["spawn", "example:counter", "--key", "old.key"], 2, "was replaced");
}

#[test]
fn agent_that_inherits_the_output_of_a_signer_does_not_block_the_command() {
    let fixture = Fixture::start();
    let signer = fixture.generate_external_key("key.pem");
    // Each agent runs until the file `stop` exists, and leaves a file if its 120 s end first.
    let agent = "timeout 120 sh -c 'until [ -e stop ] || [ ! -e key.pem ]; do sleep 0.1; done' || touch expired";
    let command = format!("({agent}) 2>/dev/null & {signer}");
    fixture.run_json(&["spawn", "example:counter", "--signer-command", &command]);
    fixture.write_file("stop", b"");
    assert!(!fixture.home_directory.path().join("expired").exists());
}

#[test]
fn key_file_and_signer_command_conflict() {
    let fixture = Fixture::start();
    let signer = fixture.generate_external_key("key.pem");
    fixture.generate_key("file.key");
    let spawn = ["spawn", "example:counter", "--signer-command", &signer];
    fixture.assert_failure(
        &[&spawn[..], &["--key", "file.key"]].concat(),
        2,
        "cannot be used with",
    );
    crate::get_stdout(
        fixture.build_command(&spawn).env("VERACT_KEY", "missing.key").output().unwrap(),
    );
}

#[test]
fn transfer_names_the_remedy_for_a_bound_that_refuses_the_old_key() {
    let fixture = Fixture::start();
    let [old, new] = ["old.key", "new.key"].map(|path| fixture.generate_key(path));
    let run_as = |key, arguments: &[&str]| fixture.run_json(&[arguments, &["--key", key]].concat());
    let spawned = run_as("old.key", &["spawn", "example:stress", "--controller", "self"]);
    let process = spawned["process"].as_str().unwrap();
    run_as("old.key", &["policy", "bound", process, "--messages-per-second", "0"]);

    let transfer =
        ["policy", "transfer-owner", &old, &new, "--key", "old.key", "--new-key", "new.key"];
    fixture.assert_failure(&transfer, 3, "lift any `veract policy bound`");
    run_as("new.key", &["policy", "bound", process, "--reset"]);
    assert_eq!(fixture.run_json(&transfer)["passed"], json!([process]));
}

#[test]
fn signer_command_signs_uploads_messages_and_commands_of_owners_and_the_administrator() {
    let fixture = Fixture::start();
    let signer = fixture.generate_external_key("key.pem");
    let run_signed = |arguments: &[&str]| {
        fixture.run_json(&[arguments, &["--signer-command", &signer]].concat())
    };
    let spawned = run_signed(&["spawn", "example:counter"]);
    let process = spawned["process"].as_str().unwrap();
    assert_eq!(run_signed(&["send", process, "--wait"])["output"], "1");
    run_signed(&["policy", "bound", process, "--payload-bytes", "9"]);

    fixture.generate_external_key("other.pem");
    for (command, cause) in [
        ("false", "`public-key` ended with exit status: 1"),
        ("true", "wrote 0 bytes, expected 32"),
        ("yes", "expected raw bytes"),
        ("f() { [ $1 = sign ] && k=other || k=key; sh signer.sh $k.pem $1; }; f", "another key"),
    ] {
        fixture.assert_failure(&["send", process, "--signer-command", command], 2, cause);
    }
    assert_eq!(fixture.run_json(&["state", process])["slot"], 2);
    assert!(!fixture.home_directory.path().join(".veract/client.key").exists());

    fixture.run_json(&["network", "rotate-administrator", "--new-signer-command", &signer]);
    run_signed(&["policy", "close"]);
    run_signed(&[
        "network",
        "rotate-administrator",
        "--new-signer-command",
        "sh signer.sh other.pem",
    ]);
    fixture.assert_failure(
        &["policy", "open", "--signer-command", &signer],
        2,
        "not the administrator",
    );
}
