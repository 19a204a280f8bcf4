//! Checks premises and successor grants with bounds that take too long for the test suite.

use std::process::ExitCode;

use veract_models::{grants::GrantModel, premises::PremiseModel, report_check};

fn main() -> ExitCode {
    let mut arguments = std::env::args().skip(1);
    let name = arguments.next().unwrap_or_default();
    let counts: Result<Vec<u8>, _> = arguments.map(|text| text.parse()).collect();
    match (name.as_str(), counts.as_deref()) {
        ("premises", Ok(&[block_count, max_start_count, ref hash_count @ ..]))
            if hash_count.len() <= 1 =>
        {
            report_check(PremiseModel {
                kept_hash_count: hash_count.first().copied(),
                max_block_count: block_count.into(),
                max_start_count,
                mutation: None,
            })
        }
        (
            "grants",
            Ok(
                &[
                    request_count,
                    proposal_count,
                    successor_count,
                    record_count,
                    ref empty_block_count @ ..,
                ],
            ),
        ) if empty_block_count.len() <= 1 => report_check(GrantModel {
            max_request_count: request_count.into(),
            max_proposal_count: proposal_count.into(),
            max_successor_count: successor_count.into(),
            max_empty_block_count: empty_block_count.first().map_or(0, |count| (*count).into()),
            max_record_count: record_count.into(),
            dishonest_scheduler: None,
            mutation: None,
        }),
        _ => {
            eprintln!(
                "usage: check_speculation premises BLOCK_COUNT START_COUNT [KEPT_HASH_COUNT]"
            );
            eprintln!(
                "       check_speculation grants REQUEST_COUNT PROPOSAL_COUNT SUCCESSOR_COUNT RECORD_COUNT [EMPTY_BLOCK_COUNT]"
            );
            ExitCode::from(2)
        }
    }
}
