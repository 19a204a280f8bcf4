//! Checks the archive with bounds that take too long for the test suite.

use std::process::ExitCode;

use veract_models::archive::{ArchiveModel, Disk, MAX_NODE_COUNT};
use veract_models::report_check;

const DISKS: [Disk; 3] = [Disk::Empty, Disk::RolledBack, Disk::Restored];
const OPTIONS: [&str; 7] =
    ["excess", "recovery", "resealing", "miscoding", "full-disk", "discards", "progress"];

fn parse_model(arguments: &[String]) -> Option<ArchiveModel> {
    let (counts, options) = arguments.split_first_chunk::<5>()?;
    let [
        Ok(member_count @ 3..=7),
        Ok(version_count @ 1..=4),
        Ok(max_addition_count),
        Ok(max_departure_count),
        Ok(disk_count @ 0..=3),
    ] = counts.each_ref().map(|text| text.parse::<u8>())
    else {
        return None;
    };
    let [
        can_exceed_tolerance,
        can_recover,
        can_lose_sealed_file,
        can_miscode,
        has_full_disk,
        can_discard,
        checks_progress,
    ] = OPTIONS.map(|name| options.iter().any(|option| option == name));
    let is_valid = usize::from(member_count) + usize::from(max_addition_count) <= MAX_NODE_COUNT
        && options.iter().all(|option| OPTIONS.contains(&option.as_str()));
    is_valid.then_some(ArchiveModel {
        member_count: member_count.into(),
        max_version_count: version_count.into(),
        data_count: None,
        max_addition_count,
        max_departure_count,
        disks: &DISKS[..disk_count.into()],
        can_exceed_tolerance,
        can_recover,
        can_lose_sealed_file,
        can_miscode,
        has_full_disk,
        can_discard,
        checks_progress,
        mutation: None,
    })
}

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let Some(model) = parse_model(&arguments) else {
        eprintln!(
            "usage: check_archive MEMBER_COUNT(3-7) VERSION_COUNT(1-4) ADDITION_COUNT DEPARTURE_COUNT DISK_STATE_COUNT(0-3) [{}]...\nMEMBER_COUNT + ADDITION_COUNT must be at most {MAX_NODE_COUNT}.",
            OPTIONS.join("|")
        );
        return ExitCode::from(2);
    };
    report_check(model)
}
