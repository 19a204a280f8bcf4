//! Checks the restart gate with bounds that take too long for the test suite.

use std::process::ExitCode;

use veract_models::gate::{Disk, GateModel};
use veract_models::report_check;

const DISKS: [Disk; 4] = [Disk::Empty, Disk::Intact, Disk::OldMetadata, Disk::Truncated];

fn main() -> ExitCode {
    let arguments: Result<Vec<u8>, _> = std::env::args().skip(1).map(|text| text.parse()).collect();
    let Ok(
        &[
            member_count @ 3..=5,
            max_restart_count @ 0..=3,
            max_campaign_count,
            disk_count @ 1..=4,
            loss @ 0..=1,
        ],
    ) = arguments.as_deref()
    else {
        eprintln!(
            "usage: check_gate MEMBER_COUNT(3-5) RESTART_COUNT(0-3) CAMPAIGN_COUNT DISK_STATE_COUNT(1-4) LOSE_RESPONSES(0-1)"
        );
        return ExitCode::from(2);
    };
    let model = GateModel {
        member_count: member_count.into(),
        max_rolled_back_count: usize::from(member_count - 1) / 2,
        max_restart_count,
        max_campaign_count,
        disks: &DISKS[..disk_count.into()],
        can_lose_responses: loss == 1,
        mutation: None,
    };
    report_check(model)
}
