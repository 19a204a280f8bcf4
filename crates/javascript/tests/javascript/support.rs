use std::path::PathBuf;

use veract_harness::{Harness, derive_public_key};
use veract_javascript::{Program, Result, build_module};
use veract_protocol::{Action, Controller, Outcome, ProcessId, ProcessLimits, Spawn, Status};

pub fn get_sdk_directory() -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../sdk/javascript-guest")
}

pub fn build_text(path: &str, text: &str) -> Result<Vec<u8>> {
    build_module(&Program::from_text(path, text))
}

/// A traced VM compiles the engine with the baseline compiler, which is much quicker.
pub fn spawn_module(module: &[u8]) -> (Harness, ProcessId) {
    let mut harness = Harness::with_tracing().unwrap();
    let hash = harness.load_module(module).unwrap();
    let result = harness.spawn_process(derive_public_key("creator"), hash, "").unwrap();
    assert_eq!(result.outcome.status, Status::Success, "{:?}", result.outcome);
    (harness, result.process)
}

/// Builds a file of `sdk/javascript-guest`.
pub fn build_file(path: &str) -> Vec<u8> {
    build_module(&Program::read(&get_sdk_directory().join(path)).unwrap()).unwrap()
}

/// A process that the key "owner" controls.
pub struct ControlledProcess {
    pub harness: Harness,
    pub id: ProcessId,
}

impl ControlledProcess {
    pub fn spawn(module: &[u8]) -> Self {
        Self::spawn_with_limits(module, ProcessLimits::default())
    }

    pub fn spawn_with_limits(module: &[u8], limits: ProcessLimits) -> Self {
        let mut harness = Harness::with_tracing().unwrap();
        let id = spawn_controlled(&mut harness, module, limits);
        Self { harness, id }
    }

    /// Continues with a new process, in the VM that has already compiled the engine.
    pub fn respawn(&mut self, module: &[u8]) {
        self.id = spawn_controlled(&mut self.harness, module, ProcessLimits::default());
    }

    pub fn send_action(&mut self, action: Action, payload: &str) -> Outcome {
        let key = derive_public_key("owner");
        self.harness.send_action(key, self.id, action, payload.to_owned()).unwrap().outcome
    }

    /// Sends a message that must succeed.
    #[track_caller]
    pub fn send(&mut self, payload: &str) -> Outcome {
        let outcome = self.send_action(Action::Message, payload);
        assert_eq!(outcome.status, Status::Success, "{payload}: {outcome:?}");
        outcome
    }

    pub fn upgrade(&mut self, module: &[u8], payload: &str) -> std::result::Result<(), String> {
        let hash = self.harness.load_module(module).unwrap();
        let outcome = self.send_action(Action::Upgrade(hash), payload);
        match outcome.status {
            Status::Success => Ok(()),
            status => Err(format!("{status:?}: {}", String::from_utf8_lossy(&outcome.output))),
        }
    }

    pub fn query(&self, payload: &str) -> String {
        let outcome = self.harness.query_process(self.id, payload).unwrap();
        String::from_utf8_lossy(&outcome.output).into_owned()
    }
}

pub fn spawn_controlled(harness: &mut Harness, module: &[u8], limits: ProcessLimits) -> ProcessId {
    let key = derive_public_key("owner");
    let spawn = Spawn::new(harness.load_module(module).unwrap(), key);
    let spawn = Spawn { limits, controller: Some(Controller::Key(key)), ..spawn };
    let result = harness.spawn_with_parameters(spawn, "").unwrap();
    assert_eq!(result.outcome.status, Status::Success, "{:?}", result.outcome);
    result.process
}

/// Returns the source of a class with `members` that evaluates each payload, after `declarations`.
pub fn format_evaluator(declarations: &str, heritage: &str, members: &str) -> String {
    format!(
        "import * as veract from 'veract';\n{declarations}
        export default class Main {heritage} {{ {members}
            handleMessage(context, payload) {{ return eval(veract.decodeText(payload)) }}
            handleQuery(context, payload) {{ context.writeOutput(String(eval(veract.decodeText(payload)))) }}
            migrate(context, previous, payload) {{ eval(veract.decodeText(payload)) }}
        }}"
    )
}

pub fn build_evaluator(declarations: &str, members: &str) -> Vec<u8> {
    build_text("a.js", &format_evaluator(declarations, "", members)).unwrap()
}
