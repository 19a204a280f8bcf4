//! `veract new` and `veract test`. `scripts/test-tutorial.sh` also compiles a new project.

use std::fs;
use std::path::Path;

use crate::support::{assert_failure, run_json};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn assert_copied(source: &Path, copy: &Path) {
    let Ok(children) = fs::read_dir(source) else {
        return assert_eq!(fs::read(copy).ok(), fs::read(source).ok(), "{copy:?}");
    };
    for child in children.map(Result::unwrap) {
        assert_copied(&child.path(), &copy.join(child.file_name()));
    }
}

#[test]
fn new_copies_the_whole_sdk_and_overwrites_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let result = run_json(directory, "new my-process");
    assert_eq!(
        result["module"],
        "my-process/target/wasm32-unknown-unknown/release/my_process.wasm"
    );
    let sdk = Path::new(REPOSITORY).join("sdk/rust-guest");
    for path in ["src", "derive"] {
        assert_copied(
            &sdk.join(path),
            &directory.join("my-process/vendor/veract-guest").join(path),
        );
    }
    assert_failure(directory, "new my-process", 2, "not empty");
    assert_failure(directory, "new 1\"x", 2, "must start with a letter");
}

#[test]
fn scenario_runs_the_assemblyscript_example_and_reports_failures() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let write_scenario = |text: &str| fs::write(directory.join("scenario.toml"), text).unwrap();
    let scenario =
        fs::read_to_string(Path::new(REPOSITORY).join("examples/assemblyscript/scenario.toml"))
            .unwrap();
    write_scenario(&scenario);
    assert_failure(directory, "test", 2, "target/key-value.wasm");

    let scenario = scenario.replace("target/key-value.wasm", "example:key-value");
    write_scenario(&scenario);
    assert_eq!(run_json(directory, "test")["passed"], true);

    write_scenario(&scenario.replace("expect_output = \"1\"", "expect_output = \"2\""));
    assert_failure(directory, "test", 1, "step 9 failed: output is \"1\", expected \"2\"");
}
