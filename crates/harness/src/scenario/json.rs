//! The payloads of steps, which may be JSON for a module with an interface description.

use serde_json::Value;
use veract_interface::{Interface, Role};
use veract_protocol::{Outcome, Status};

use super::{Runner, Step, StepError};

impl Runner {
    pub(super) fn encode_data(&self, step: &Step) -> Result<Vec<u8>, StepError> {
        let Some(json) = &step.data_json else {
            return Ok(self.expand_variables(&step.data)?.into());
        };
        let role = match step {
            _ if !step.data.is_empty() => {
                return Err("a step has data or data_json, not both".into());
            }
            Step { spawn: Some(_), .. } => Role::Init,
            Step { send: Some(_), .. } => Role::Message,
            Step { query: Some(_), .. } => Role::Query,
            _ => return Err("only spawn, send and query take data_json".into()),
        };
        let text = (self.expand_variables(json)?.parse())
            .map_err(|error| format!("data_json is not JSON: {error}"))?;
        Ok(self.get_interface(step)?.encode_text(role, &text)?)
    }

    /// Returns the output of a successful step with `data_json`, if it has a type.
    pub(super) fn decode_output(&self, step: &Step, outcome: &Outcome) -> Option<Value> {
        if step.data_json.is_none() || step.spawn.is_some() || outcome.status != Status::Success {
            return None;
        }
        self.convert_output(step, |interface, role| interface.decode(role, &outcome.output).ok())
    }

    /// Whether the JSON text `expected` is `output`, as the interface of `step` reads it.
    pub(super) fn is_json_output(&self, step: &Step, output: &Value, expected: &str) -> bool {
        let normalize = |interface: &Interface, role: Role| {
            interface.decode(role, &interface.encode_text(role, &expected.parse().ok()?).ok()?).ok()
        };
        self.convert_output(step, normalize).is_some_and(|expected| expected == *output)
    }

    fn convert_output(
        &self,
        step: &Step,
        convert: impl FnOnce(&Interface, Role) -> Option<Value>,
    ) -> Option<Value> {
        let payload = self.encode_data(step).ok()?;
        let role = if step.query.is_some() { Role::Answer(&payload) } else { Role::Output };
        convert(self.get_interface(step).ok()?, role)
    }

    fn get_interface(&self, step: &Step) -> Result<&Interface, StepError> {
        let module = match step.send.as_ref().or(step.query.as_ref()) {
            Some(name) => self.harness.get_process(self.get_process(name)?)?.module(),
            None => step.module.as_ref().map(|name| self.get_module(name)).transpose()?,
        };
        let interface = module.and_then(|module| self.interfaces.get(&module));
        interface.ok_or_else(|| "data_json needs a module with an interface description".into())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use crate::Scenario;

    fn find_problem(step: &str) -> Option<String> {
        let file = format!(
            r#"modules = {{}}
            steps = [{{spawn='a', module='bot', data_json='{{}}'}},
                     {{spawn='b', module='bot', data_json='{{"subscriber": "${{a}}"}}'}}, {{{step}}}]"#
        );
        let modules = BTreeMap::from([("bot".to_owned(), veract_examples::PRICE_BOT.bytes.into())]);
        match Scenario::parse(file.as_bytes()).unwrap().run_steps(&modules) {
            Ok(mut reports) => reports.pop()?.failure,
            Err(error) => Some(error.to_string()),
        }
    }

    #[test]
    fn steps_take_and_compare_json() {
        let counts = r#""quote_count": "0", "price_update_count": "0", "index_update_count": "0""#;
        let query = |index| {
            let status = format!(r#"{{"moving_price": "0", "index": "{index}", {counts}}}"#);
            find_problem(&format!(r#"query='b', data_json='"Status"', expect_output='{status}'"#))
        };
        assert_eq!(query(0), None);
        assert!(query(1).unwrap().contains("output is"));
        let repeated =
            r#"spawn='c', module='bot', data_json='{"subscriber": "${a}", "subscriber": null}'"#;
        assert!(find_problem(repeated).unwrap().contains("the field \"subscriber\" is repeated"));
        let problem = find_problem(r#"send='b', data_json='"Quote"'"#).unwrap();
        assert!(problem.contains("step 3: message: found \"Quote\", expected one of"), "{problem}");
    }
}
