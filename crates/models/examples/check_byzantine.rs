//! Checks validators, denials and corrections with bounds that take too long for the test suite.

use std::process::ExitCode;

use veract_models::{
    corrections::CorrectionModel, denials::DenialModel, report_check, validators::ValidatorModel,
};

const USAGE: &str = "\
usage: check_byzantine validators VALIDATOR_COUNT(3-7) BYZANTINE_COUNT(0-2) HEIGHT(1-2) START_COUNT FAILURE_COUNT
       check_byzantine denials NODE_COUNT(3-7) HEIGHT
       check_byzantine corrections MESSAGE_COUNT(1-16) COLLUSION_COUNT COLLUDER_COUNT(1-3)";

fn main() -> ExitCode {
    let mut arguments = std::env::args().skip(1);
    let name = arguments.next().unwrap_or_default();
    let counts: Result<Vec<u8>, _> = arguments.map(|text| text.parse()).collect();
    match (name.as_str(), counts.as_deref()) {
        (
            "validators",
            Ok(
                &[
                    validator_count @ 3..=7,
                    byzantine_count @ 0..=2,
                    height @ 1..=2,
                    max_start_count,
                    max_failure_count,
                ],
            ),
        ) => report_check(ValidatorModel {
            validator_count: validator_count.into(),
            byzantine_count: byzantine_count.into(),
            max_height: height.into(),
            max_start_count,
            max_failure_count,
            mutation: None,
        }),
        ("denials", Ok(&[node_count @ 3..=7, height])) => report_check(DenialModel {
            node_count: node_count.into(),
            max_height: height.into(),
            mutation: None,
        }),
        (
            "corrections",
            Ok(&[max_sequence @ 1..=16, max_collusion_count, colluder_count @ 1..=3]),
        ) => report_check(CorrectionModel {
            max_sequence,
            max_collusion_count,
            colluder_count,
            mutation: None,
        }),
        _ => {
            eprintln!("{USAGE}");
            ExitCode::from(2)
        }
    }
}
