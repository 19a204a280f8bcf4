//! Output files and standard output when they are protected, full or slow.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use veract_examples::COUNTER;

use crate::{EXECUTABLE, Fixture};

#[test]
fn output_does_not_replace_an_inventory_with_many_admitted_keys() {
    let fixture = Fixture::start();
    let keys = format!("  '{}',\n", fixture.key.public_key()).repeat(70);
    let inventory =
        format!("admitted_keys = [\n{keys}]\n[[nodes]]\nrole = 'storage'\nhosts = ['127.0.0.1']\n");
    fixture.write_file("large.toml", inventory.as_bytes());
    fixture.assert_failure(&["spawn", "example:counter", "--out", "large.toml"], 2, "an inventory");
    assert_eq!(
        fs::read_to_string(fixture.home_directory.path().join("large.toml")).unwrap(),
        inventory
    );
}

#[tokio::test]
async fn failed_export_keeps_the_earlier_file() {
    let fixture = Fixture::start();
    let process = fixture.spawn_example(&COUNTER, 0).await.to_string();
    let path = fixture.home_directory.path().join("bundle");
    let arguments = ["dispute", "export", &process, "--out", path.to_str().unwrap()];
    fixture.run_text(&arguments);
    let expected = fs::read(&path).unwrap();
    let mut command = Command::new("sh");
    command
        .args(["-c", r#"trap "" XFSZ; ulimit -f 1; exec "$0" "$@""#, EXECUTABLE])
        .args(arguments);
    command.env("HOME", fixture.home_directory.path());
    let output = command.env("VERACT_NETWORK", fixture.cluster.network_file()).output().unwrap();
    assert!(fs::read(&path).unwrap() == expected, "{output:?}");
    assert_eq!(output.status.code(), Some(3), "{output:?}");
}

#[tokio::test]
async fn log_is_complete_after_its_reader_has_paused_beyond_the_timeout() {
    let fixture = Fixture::start();
    let process = fixture.spawn_example(&COUNTER, 0).await;
    for _ in 0..60 {
        fixture.client.send(&fixture.key, process, vec![b'x'; 256 << 10]).await.unwrap();
    }
    let arguments = ["log", &process.to_string(), "--json", "--timeout", "5"];
    let mut log = fixture.build_command(&arguments).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(log.stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();
    std::thread::sleep(Duration::from_secs(7));
    assert_eq!((lines.count(), log.wait().unwrap().code()), (60, Some(0)));
}

#[tokio::test]
async fn export_writes_a_file_that_is_a_mount_point() {
    let fixture = Fixture::start();
    let process = fixture.spawn_example(&COUNTER, 0).await.to_string();
    ["source", "target"].into_iter().for_each(|name| fixture.write_file(name, b""));
    let script = r#"mount --bind source target && exec "$0" dispute export "$1" --out target"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script, EXECUTABLE, &process]);
    command.current_dir(&fixture.home_directory).env("HOME", fixture.home_directory.path());
    let output = command.env("VERACT_NETWORK", fixture.cluster.network_file()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    fixture.run_text(&["verify", "--file", "source"]);
}
