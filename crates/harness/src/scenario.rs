//! Scenario files: spawns, messages, queries and delays, with their expected results.

mod json;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use veract_interface::{Interface, check_upgrade};
use veract_protocol::{
    Action, Bytes, Controller, FiredTimer, Hash, MILLISECOND, Outcome, ProcessId, Spawn, Status,
};

use crate::{Execution, Harness, HarnessError, Race, Trace, derive_public_key};

const DEFAULT_SENDER: &str = "default";

/// A parsed scenario file. `docs/guests.md` describes the format.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The path of each module, by name.
    pub modules: BTreeMap<String, String>,
    steps: Vec<Step>,
}

/// Exactly one of `spawn`, `send`, `upgrade`, `retire`, `query` and `advance_ms` is set.
#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
struct Step {
    spawn: Option<String>,
    send: Option<String>,
    upgrade: Option<String>,
    retire: Option<String>,
    query: Option<String>,
    advance_ms: Option<u64>,
    module: Option<String>,
    /// With `spawn`: the name of a process, or else of a key.
    controller: Option<String>,
    /// With `upgrade`: skips the comparison of the two modules' interfaces.
    allow_incompatible: bool,
    sender: Option<String>,
    data: String,
    /// Replaces `data`, for a module with an interface description.
    data_json: Option<String>,
    expect_output: Option<String>,
    expect_trap: Option<String>,
    /// Leaves the messages between processes in flight.
    hold: bool,
}

/// A scenario that cannot be run. A result that differs from the expected one is not an error.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("module {name}: {cause}")]
    Module { name: String, cause: HarnessError },
    #[error("step {number}: {cause}")]
    Step { number: usize, cause: StepError },
}

type StepError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Debug, Serialize)]
pub struct StepReport {
    pub description: String,
    pub output: String,
    /// The messages and timers that ran after the step's own call.
    pub delivery_count: usize,
    /// How the step differs from its expectations.
    pub failure: Option<String>,
    /// Its `functions` are empty unless the step failed or the run is profiled.
    #[serde(flatten)]
    pub trace: Trace,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RunOptions {
    pub is_profiled: bool,
    /// The runs after the one in send order. Each has the seed after that of the previous one.
    pub race_count: u64,
    pub first_race: Race,
}

/// The first run that failed, or else the run in send order.
#[derive(Clone, Debug, Serialize)]
pub struct ScenarioReport {
    pub steps: Vec<StepReport>,
    /// Present if the scenario passed in send order, and failed in this race.
    pub race: Option<Race>,
}

impl ScenarioReport {
    pub fn get_failure(&self) -> Option<&str> {
        self.steps.last()?.failure.as_deref()
    }
}

impl Scenario {
    pub fn parse(file: &[u8]) -> Result<Self, ScenarioError> {
        // A payload of several lines must not depend on the line endings of a checkout.
        Ok(match str::from_utf8(file) {
            Ok(text) => toml::from_str(&text.replace("\r\n", "\n"))?,
            Err(_) => toml::from_slice(file)?,
        })
    }

    /// Runs the steps up to the first that fails. `modules` has the bytes of [`Self::modules`].
    pub fn run_steps(
        &self,
        modules: &BTreeMap<String, Bytes>,
    ) -> Result<Vec<StepReport>, ScenarioError> {
        Ok(self.run(modules, &RunOptions::default())?.steps)
    }

    /// Like [`Self::run_steps`], and then repeats the steps in the races of `options`.
    pub fn run(
        &self,
        modules: &BTreeMap<String, Bytes>,
        options: &RunOptions,
    ) -> Result<ScenarioReport, ScenarioError> {
        let harness = Harness::with_tracing()
            .map_err(|cause| ScenarioError::Step { number: 1, cause: cause.into() })?;
        let (mut variables, mut interfaces) = (BTreeMap::new(), BTreeMap::new());
        for (name, bytes) in modules {
            let hash = harness
                .load_module(bytes)
                .map_err(|cause| ScenarioError::Module { name: name.clone(), cause })?;
            variables.insert(format!("module:{name}"), hash.to_string());
            // Loading has refused an invalid one.
            interfaces
                .extend(Interface::from_module(bytes).ok().flatten().map(|found| (hash, found)));
        }
        let mut runner = Runner { harness, variables: variables.clone(), interfaces };
        let mut report = self.run_once(&mut runner, None, options)?;
        for offset in 0..options.race_count {
            if report.get_failure().is_some() {
                break;
            }
            let seed = options.first_race.seed.wrapping_add(offset);
            runner =
                Runner { harness: runner.harness.reset(), variables: variables.clone(), ..runner };
            let raced =
                self.run_once(&mut runner, Some(Race { seed, ..options.first_race }), options)?;
            if raced.get_failure().is_some() {
                report = raced;
            }
        }
        Ok(report)
    }

    fn run_once(
        &self,
        runner: &mut Runner,
        race: Option<Race>,
        options: &RunOptions,
    ) -> Result<ScenarioReport, ScenarioError> {
        race.inspect(|race| runner.harness.race_timers(*race));
        let mut steps = Vec::new();
        for (number, step) in (1..).zip(&self.steps) {
            let report =
                runner.run_step(step).map_err(|cause| ScenarioError::Step { number, cause })?;
            let report = steps.push_mut(report);
            if report.failure.is_some() {
                break;
            }
            if !options.is_profiled {
                report.trace.functions = Vec::new();
            }
        }
        Ok(ScenarioReport { steps, race })
    }
}

/// Returns the outcome of the slot that ran a step's own message, whose first slot had `outcome`.
fn find_final_outcome(outcome: Outcome, executions: &[Execution]) -> Outcome {
    // No key has sent a later message.
    let last_copy = executions.iter().rfind(|execution| {
        let deferral = execution.message.body().and_then(|body| body.deferral());
        deferral.is_some_and(|deferral| matches!(deferral.sender, Controller::Key(_)))
    });
    match last_copy {
        Some(copy) if outcome.status == Status::Deferred => copy.result.outcome.clone(),
        _ => outcome,
    }
}

struct Runner {
    harness: Harness,
    /// Process ids and module hashes, in hexadecimal.
    variables: BTreeMap<String, String>,
    interfaces: BTreeMap<Hash, Interface>,
}

impl Runner {
    fn run_step(&mut self, step: &Step) -> Result<StepReport, StepError> {
        let (description, outcome, timers) = self.run_call(step)?;
        let duration_us = step.advance_ms.unwrap_or(0).saturating_mul(MILLISECOND);
        let executions = if step.hold {
            self.harness.fire_timers(duration_us)?
        } else {
            self.harness.advance_time(duration_us)?
        };
        let trace = self.harness.take_trace();
        let outcome = outcome.map(|outcome| find_final_outcome(outcome, &executions));
        let outcomes: Vec<_> = outcome
            .iter()
            .chain(timers.iter().map(|timer| &timer.outcome))
            .chain(executions.iter().flat_map(|execution| execution.result.outcomes()))
            .collect();
        let format_output =
            |outcome: &Outcome| String::from_utf8_lossy(&outcome.output).into_owned();
        let decoded = outcome.as_ref().and_then(|outcome| self.decode_output(step, outcome));
        let output = match &decoded {
            Some(value) => value.to_string(),
            None => {
                // Held messages may run before the first timer.
                let timer = executions.iter().find_map(|execution| execution.result.timers.first());
                let compared = outcome.as_ref().or(timer.map(|timer| &timer.outcome));
                compared.map(format_output).unwrap_or_default()
            }
        };
        let is_output = |expected: &str| match &decoded {
            Some(value) => self.is_json_output(step, value, expected),
            None => output == expected,
        };
        let trap = outcomes.iter().copied().find(|outcome| outcome.status.is_failure());
        let trap = trap.map(|outcome| {
            // A trap and an exhausted limit have no output, but the trace knows their cause.
            let mut failures = trace.calls.iter().filter_map(|call| call.failure.as_ref());
            match failures.next().filter(|_| outcome.output.is_empty() && outcome.fuel_used > 0) {
                Some(failure) => format!("{:?}: {}", outcome.status, failure.cause),
                None => format!("{:?}: {}", outcome.status, format_output(outcome)),
            }
        });
        let expand = |text: &Option<String>| {
            text.as_deref().map(|text| self.expand_variables(text)).transpose()
        };
        let failure = match (trap, expand(&step.expect_trap)?, expand(&step.expect_output)?) {
            (Some(trap), None, _) => Some(format!("unexpected trap: {trap}")),
            (None, Some(expected), _) => Some(format!("no trap, expected one with {expected:?}")),
            (Some(trap), Some(expected), _) if !trap.contains(&expected) => {
                Some(format!("trap {trap:?} lacks {expected:?}"))
            }
            (_, _, Some(expected)) if !is_output(&expected) => {
                Some(format!("output is {output:?}, expected {expected:?}"))
            }
            _ => None,
        };
        Ok(StepReport { description, output, delivery_count: executions.len(), failure, trace })
    }

    /// Returns a description of the step, the outcome of its own call if it has one, and the timers
    /// that fired in the slot of that call.
    fn run_call(
        &mut self,
        step: &Step,
    ) -> Result<(String, Option<Outcome>, Vec<FiredTimer>), StepError> {
        let sender = derive_public_key(step.sender.as_deref().unwrap_or(DEFAULT_SENDER));
        let data = self.encode_data(step)?;
        let names = [
            ("spawn", &step.spawn),
            ("send", &step.send),
            ("upgrade", &step.upgrade),
            ("retire", &step.retire),
            ("query", &step.query),
        ];
        let mut calls = names.into_iter().filter_map(|(verb, name)| Some((verb, name.as_ref()?)));
        let (verb, name) =
            match (calls.next(), calls.next(), step.advance_ms) {
                (Some(call), None, None) => call,
                (None, _, Some(duration_ms)) => {
                    return Ok((format!("advance {duration_ms} ms"), None, Vec::new()));
                }
                _ => return Err(
                    "expected exactly one of spawn, send, upgrade, retire, query and advance_ms"
                        .into(),
                ),
            };
        let description = match &step.data_json {
            Some(json) => format!("{verb} {name} {json}"),
            None => format!("{verb} {name} {:?}", step.data),
        };
        let module = step.module.as_ref().map(|module| self.get_module(module)).transpose()?;
        let result = match (verb, module, &step.controller) {
            ("spawn", Some(module), controller) => {
                let controller = controller.as_ref().map(|name| {
                    self.get_process(name).map_or_else(
                        |_| Controller::Key(derive_public_key(name)),
                        Controller::Process,
                    )
                });
                let result = self.harness.spawn_with_parameters(
                    Spawn { controller, ..Spawn::new(module, sender) },
                    data,
                )?;
                self.variables.insert(name.clone(), result.process.to_string());
                result
            }
            ("send", None, None) => {
                self.harness.send_message(sender, self.get_process(name)?, data)?
            }
            ("upgrade", Some(module), None) => {
                let process = self.get_process(name)?;
                let current = self.harness.get_process(process)?.module();
                if !step.allow_incompatible {
                    let current = current.and_then(|current| self.interfaces.get(&current));
                    check_upgrade(current, self.interfaces.get(&module)).map_err(|error| {
                        format!("{error}; `allow_incompatible = true` upgrades nevertheless")
                    })?;
                }
                self.harness.send_action(sender, process, Action::Upgrade(module), data)?
            }
            ("retire", None, None) => {
                self.harness.send_action(sender, self.get_process(name)?, Action::Retire, data)?
            }
            ("query", None, None) => {
                let outcome = self.harness.query_process(self.get_process(name)?, data)?;
                return Ok((description, Some(outcome), Vec::new()));
            }
            _ => {
                return Err(
                    "exactly spawn and upgrade take a module, and only spawn a controller".into()
                );
            }
        };
        Ok((description, Some(result.outcome), result.timers))
    }

    fn get_module(&self, name: &str) -> Result<Hash, StepError> {
        Ok(self.get_variable(&format!("module:{name}"))?.parse()?)
    }

    fn get_process(&self, name: &str) -> Result<ProcessId, StepError> {
        Ok(self.get_variable(name)?.parse()?)
    }

    fn get_variable(&self, name: &str) -> Result<String, StepError> {
        match name.strip_prefix("key:") {
            Some(sender) => Ok(derive_public_key(sender).to_string()),
            None => Ok(self
                .variables
                .get(name)
                .ok_or_else(|| format!("unknown name {name:?}"))?
                .clone()),
        }
    }

    /// Replaces each `${name}`.
    fn expand_variables(&self, mut text: &str) -> Result<String, StepError> {
        let mut expanded = String::new();
        while let Some((prefix, reference)) = text.split_once("${")
            && let Some((name, remainder)) = reference.split_once('}')
        {
            expanded.extend([prefix, &self.get_variable(name)?]);
            text = remainder;
        }
        Ok(expanded + text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the error or failure of `steps`, which follow the spawns of `a` and `b`.
    fn find_problem(steps: &str) -> Option<String> {
        let file = format!(
            "modules = {{}}\nsteps = [{{spawn='a', module='m'}}, {{spawn='b', module='m'}}, {steps}]"
        );
        let modules =
            BTreeMap::from([("m".to_owned(), Bytes::from(veract_examples::STRESS.bytes))]);
        match Scenario::parse(file.as_bytes()).and_then(|scenario| scenario.run_steps(&modules)) {
            Ok(mut reports) => reports.pop()?.failure,
            Err(error) => Some(error.to_string()),
        }
    }

    #[test]
    fn variables_timers_and_expected_traps_pass() {
        let steps = "{send='a', data='echo ${b} ${key:bob}', expect_output='${b} ${key:bob}'},
            {send='a', data='spawn ${module:m} inherit trap child', expect_trap='child'},
            {send='a', data='timer 5000 echo fired'},
            {advance_ms=4, expect_output=''},
            {advance_ms=1, expect_output='fired'}";
        assert_eq!(find_problem(steps), None);
    }

    #[test]
    fn expected_output_is_that_of_the_call_or_else_of_the_first_timer() {
        let held = "{send='a', data='timer 5000 echo fired; send ${b} echo held', hold=true}";
        for step in [
            "{advance_ms=5, expect_output='fired'}",
            "{advance_ms=4, expect_output=''}",
            "{send='b', data='timer 0 echo fired', expect_output=''}",
        ] {
            assert_eq!(find_problem(&format!("{held}, {step}")), None);
        }
    }

    #[test]
    fn payload_of_several_lines_ignores_the_line_endings_of_the_file() {
        assert_eq!(
            find_problem("{send='a', data='''echo a\r\nb''', expect_output=\"a\\nb\"}"),
            None
        );
    }

    #[test]
    fn controller_upgrades_and_retires_a_process() {
        let steps = "{spawn='c', module='m', controller='alice'},
            {upgrade='c', module='m', expect_trap='not the controller'},
            {upgrade='c', module='m', sender='alice', data='echo migrated', expect_output='migrated'},
            {retire='c', sender='alice'},
            {send='c', expect_trap='Retired'},
            {spawn='d', module='m', controller='a'},
            {send='a', data='retire ${d}'},
            {query='d', expect_trap='Retired'}";
        assert_eq!(find_problem(steps), None);
    }

    #[test]
    fn problems_name_their_cause() {
        let cases = [
            ("{send='a', data='echo x', expect_output='y'}", "output is \"x\", expected \"y\""),
            (
                "{send='a', data='send ${b} trap downstream'}",
                "unexpected trap: Aborted: panicked at",
            ),
            ("{send='a', data='timer 0 trap overdue; send self echo'}", "overdue"),
            ("{send='a', expect_trap='x'}", "no trap"),
            ("{send='c'}", "step 3: unknown name \"c\""),
            ("{send='a', query='a'}", "exactly one of"),
            ("{send='a', expect='1'}", "unknown field `expect`"),
            ("{send='a', data='multiply 60'}", "still sending"),
        ];
        for (steps, expected) in cases {
            let problem = find_problem(steps).unwrap_or_default();
            assert!(problem.contains(expected), "{problem:?} lacks {expected:?}");
        }
    }
}
