//! Checks cuts and generations with bounds that take too long for the test suite.

use std::process::ExitCode;

use veract_models::cuts::{CutModel, Disk};
use veract_models::report_check;

const DISKS: [Disk; 4] = [Disk::Empty, Disk::Unsynced, Disk::Truncated, Disk::Intact];

fn main() -> ExitCode {
    let arguments: Result<Vec<u8>, _> = std::env::args().skip(1).map(|text| text.parse()).collect();
    let Ok(
        &[
            member_count @ (3 | 5),
            first_lane_leader @ 0..=1,
            block_count @ 0..=4,
            start_count @ 0..=3,
            max_campaign_count @ 0..=3,
            max_restart_count @ 0..=3,
            disk_count @ 1..=4,
            ref archive_base_count @ ..,
        ],
    ) = arguments.as_deref()
    else {
        eprintln!(
            "usage: check_cuts MEMBER_COUNT(3|5) FIRST_LANE_LEADER(0-1) BLOCK_COUNT(0-4) START_COUNT(0-3) CAMPAIGN_COUNT(0-3) RESTART_COUNT(0-3) DISK_STATE_COUNT(1-4) [ARCHIVE_BASE_COUNT]"
        );
        return ExitCode::from(2);
    };
    let model = CutModel {
        member_count: member_count.into(),
        first_lane_leader,
        max_block_count: block_count.into(),
        max_start_count: start_count.into(),
        max_campaign_count,
        max_restart_count,
        max_archive_base_count: archive_base_count.first().copied().unwrap_or(0),
        disks: &DISKS[..disk_count.into()],
        mutation: None,
    };
    report_check(model)
}
