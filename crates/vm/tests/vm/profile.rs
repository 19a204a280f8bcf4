//! Every accepted module runs, with the same results, on Cranelift, Winch and wasmi. The results are
//! recorded in `tests/profile.json.gz`, which the TypeScript tests replay on V8. Set
//! `VERACT_UPDATE_PROFILE=1` to rewrite that file after a change of the cases.

use std::io::{Read, Write};
use std::path::Path;
use std::sync::LazyLock;

use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use rand::prelude::*;
use rayon::prelude::*;
use serde_json::{Value, json};
use veract_protocol::{Outcome, ProcessLimits, Status, encode, hash_object};
use veract_vm::{ModuleError, Process, Vm, rewrite_module, validate_module};

use crate::generator::generate_module;
use crate::golden::describe_outcome;
use crate::harness::{NETWORK_ID, PARAMETERS, TEST_LIMITS, TestProcess};
use crate::profile_cases::{LIMIT_CASES, build_largest_upload, list_unusual_modules};
use crate::script::{Command, SCRIPT_MODULE};
use crate::shapes::{ModuleParts, SHAPES, build_branch_table, build_nested_merges};
use crate::validation::build_module;

static BASELINE_VM: LazyLock<Vm> =
    LazyLock::new(|| Vm::new(&PARAMETERS).unwrap().with_baseline_compiler());

/// Checks that the baseline compiler reaches the state of `source`, and returns the outcomes.
fn replay_on_baseline(module: &[u8], source: &TestProcess) -> Vec<Outcome> {
    BASELINE_VM.load_module(module).unwrap();
    let mut process = Process::new(NETWORK_ID, PARAMETERS.shard_count, source.process.id());
    let apply = |entry| BASELINE_VM.apply(&mut process, entry).unwrap().result.outcome;
    let outcomes = source.entries.iter().map(apply).collect();
    // The root covers the memory, the globals and the fuel since the last checkpoint.
    assert_eq!(process.get_state_root(), source.process.get_state_root());
    outcomes
}

/// Runs `module` on every engine, and returns the record of its log.
fn run_case(name: &str, module: &[u8]) -> Value {
    println!("{name}");
    let mut process = TestProcess::new(module, TEST_LIMITS, &[]);
    let mut outcomes = vec![process.send_spawn(&[]).result.outcome];
    outcomes.extend(
        [1, 65, 66, 300].map(|length| process.send_payload(vec![0; length]).result.outcome),
    );
    assert_eq!(replay_on_baseline(module, &process), outcomes, "{name}");
    let expected_status = match name {
        "empty memory" => Status::Trapped,
        _ if name.starts_with("recursion") => Status::StackOverflow,
        _ => Status::Success,
    };
    assert_eq!(outcomes[0].status, expected_status, "{name}");
    json!({
        "name": name,
        "module": hex::encode(module),
        "rewritten_module_hash": hash_object(&rewrite_module(module).unwrap()),
        "process": process.process.id(),
        "entries": process.entries.iter().map(|entry| hex::encode(encode(entry))).collect::<Value>(),
        "outcomes": outcomes.iter().map(describe_outcome).collect::<Value>(),
        "state_root": process.process.get_state_root(),
    })
}

#[test]
fn modules_at_every_limit_run_identically_on_every_engine() {
    let mut modules = list_unusual_modules();
    modules.extend(LIMIT_CASES.map(|(name, limit, build)| (name, build(limit as usize))));
    modules
        .par_extend(SHAPES.par_iter().map(|(name, shape)| (*name, build_largest_upload(*shape))));
    let cases: Vec<_> = modules.par_iter().map(|(name, module)| run_case(name, module)).collect();
    let actual = json!({
        "network_id": NETWORK_ID,
        "shard_count": PARAMETERS.shard_count,
        "checkpoint_slots": PARAMETERS.checkpoint_slots,
        "checkpoint_fuel": PARAMETERS.checkpoint_fuel,
        "cases": cases,
    });

    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/profile.json.gz");
    if std::env::var_os("VERACT_UPDATE_PROFILE").is_some() {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::best());
        encoder.write_all(actual.to_string().as_bytes()).unwrap();
        std::fs::write(&path, encoder.finish().unwrap()).unwrap();
    }
    let mut text = String::new();
    GzDecoder::new(&std::fs::read(&path).unwrap()[..]).read_to_string(&mut text).unwrap();
    let expected: Value = serde_json::from_str(&text).unwrap();
    for (index, case) in cases.iter().enumerate() {
        assert!(*case == expected["cases"][index], "case {} differs from {path:?}", case["name"]);
    }
    assert!(actual == expected, "{path:?} has other parameters or more cases");
}

#[test]
fn module_above_a_limit_is_refused_with_its_name() {
    for (name, limit, build) in LIMIT_CASES {
        let expected = ModuleError::LimitExceeded { quantity: name, value: limit + 1, limit };
        assert_eq!(validate_module(&build(limit as usize + 1)), Err(expected));
    }
}

#[test]
fn split_branch_table_selects_the_original_label() {
    let (target_count, label_count) = (200_000, 11);
    let module = ModuleParts::new(&build_branch_table(target_count, label_count)).encode();
    let mut process = TestProcess::spawn_module(&module, TEST_LIMITS);
    for length in [0, 1, 65, 66, 131, 132, 197, 199, 200, 201, 5_000] {
        let label = (length * 1_000).min(target_count) % label_count;
        let expected = (length + label_count - label) as u32;
        let output = process.send_payload(vec![0; length]).result.outcome.output;
        assert_eq!(output[..4], expected.to_le_bytes(), "payload length {length}");
    }
}

#[test]
fn stored_module_above_the_upload_limit_still_runs() {
    let module = ModuleParts::new(&build_nested_merges(1_000, 3_850)).encode();
    let error = validate_module(&module).unwrap_err().to_string();
    assert!(error.contains("for function 3") && error.contains("split the function"), "{error}");
    let mut process = TestProcess::spawn_module(&module, TEST_LIMITS);
    let expected = 2 + 2 * (0..1_000_u32).sum::<u32>();
    assert_eq!(process.send_payload(vec![0; 2]).result.outcome.output[..4], expected.to_le_bytes());
}

#[test]
fn baseline_compiler_agrees_on_generated_modules() {
    for seed in 0..crate::generated::get_seed_count(300) {
        println!("seed {seed}");
        let module = generate_module(&mut StdRng::seed_from_u64(seed), build_module("", ""));
        if validate_module(&module).is_err() {
            continue;
        }
        let limits = ProcessLimits { memory_pages: 8, fuel_per_message: 300_000 };
        let mut process = TestProcess { reference: None, ..TestProcess::new(&module, limits, &[]) };
        let outcomes =
            [process.send_spawn(&[]), process.send_payload(vec![0; seed as usize % 999])];
        assert_eq!(replay_on_baseline(&module, &process), outcomes.map(|slot| slot.result.outcome));
    }
}

#[test]
fn baseline_compiler_agrees_on_growth_rollback_and_host_calls() {
    let mut random = StdRng::seed_from_u64(1);
    let mut process = TestProcess::spawn_script();
    let mut outcomes = vec![process.run_script(&[Command::Recurse(u32::MAX)])];
    for _ in 0..1_000 {
        let memory_bytes = process.process.memory_bytes() as u32;
        outcomes.push(
            process.run_script(&crate::generated::generate_script(&mut random, memory_bytes)),
        );
    }
    assert_eq!(replay_on_baseline(&SCRIPT_MODULE, &process)[1..], outcomes);
}
