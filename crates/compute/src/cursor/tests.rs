use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use veract_protocol::{Cursor, Height, LaneId, ProcessId, ShardId, hash_object};

use super::{
    format::{CursorReader, CursorUpdate, PendingWork, SeriesPosition, ShardCursor},
    merge::CursorMerge,
};
use PendingWork::{Replay, Wake};

const SHARD: ShardId = ShardId(0);

fn derive_process(index: u32) -> ProcessId {
    ProcessId::new(SHARD, hash_object(&index.to_le_bytes()))
}

fn build_cursor(height: Height, pending_work: Option<PendingWork>) -> ShardCursor {
    ShardCursor {
        height,
        pending_work_items: pending_work
            .map(|pending_work| (derive_process(0), pending_work))
            .into_iter()
            .collect(),
    }
}

/// Merges `cursors` for one process, whose slots 1, 2, 3 and so on are at `entry_heights`.
fn merge_cursors(cursors: Vec<ShardCursor>, entry_heights: &[Height]) -> Option<PendingWork> {
    let mut merge = CursorMerge::new(cursors, 2);
    let start_height = merge.get_start_height();
    for (slot, height) in (1..).zip(entry_heights).filter(|(_, height)| **height > start_height) {
        merge.add_entry(*height, derive_process(0), slot);
    }
    merge.decide_pending_work_items().remove(&derive_process(0))
}

fn build_records(
    position: &mut SeriesPosition,
    height: Height,
    changes: Vec<(ProcessId, Option<PendingWork>)>,
) -> Vec<Cursor> {
    CursorUpdate { heights: [(SHARD, height)].into(), changes }.to_records(LaneId(0), position)
}

fn read_records<'a>(
    records: impl IntoIterator<Item = &'a Cursor>,
) -> BTreeMap<ShardId, ShardCursor> {
    let mut reader = CursorReader::default();
    records.into_iter().for_each(|record| reader.add_record(record));
    reader.shards
}

#[test]
fn cursor_without_exceptions_between_two_honest_ones_hides_nothing() {
    let cursors =
        vec![build_cursor(10, None), build_cursor(15, None), build_cursor(20, Some(Replay(2)))];
    assert_eq!(merge_cursors(cursors, &[5, 12]), Some(Replay(2)));
}

#[test]
fn one_cursor_forces_neither_a_replay_nor_a_long_scan() {
    let honest = || vec![build_cursor(100_000, None), build_cursor(101_000, None)];
    for dishonest in [build_cursor(200_000, Some(Replay(1))), build_cursor(0, Some(Wake(0)))] {
        let cursors = [honest(), vec![dishonest]].concat();
        assert_eq!(CursorMerge::new(cursors.clone(), 2).get_start_height(), 100_000);
        assert_eq!(merge_cursors(cursors, &[5, 12]), None);
    }
}

#[test]
fn cursor_of_a_failed_member_is_scanned_only_if_it_can_outvote_more_work() {
    let get_start_height = |claim| {
        let cursors =
            vec![build_cursor(1_000, None), build_cursor(3_000, None), build_cursor(3_100, claim)];
        let mut merge = CursorMerge::new(cursors, 2);
        merge.drop_lagging_cursors(|_| 1_000_000);
        merge.get_start_height()
    };
    let claims = [None, Some(Wake(7)), Some(Replay(999_000)), Some(Replay(1))];
    assert_eq!(claims.map(get_start_height), [3_000, 3_000, 3_000, 1_000]);
}

#[test]
fn fewer_cursors_than_the_threshold_replay_everything() {
    assert_eq!(merge_cursors(vec![build_cursor(50, None)], &[5, 12]), Some(Replay(1)));
}

#[test]
fn one_arbitrary_cursor_never_hides_an_outbox_or_timer() {
    let mut random = StdRng::seed_from_u64(1);
    let entry_heights = [10, 20, 30, 40];
    for _ in 0..20_000 {
        let truth = if random.random() { Replay(random.random_range(1..=4)) } else { Wake(500) };
        let mut build_honest = || {
            let height = random.random_range(0..50);
            let is_covered = match truth {
                Replay(slot) => entry_heights[slot as usize - 1] <= height,
                Wake(_) => entry_heights[3] <= height,
            };
            build_cursor(height, is_covered.then_some(truth))
        };
        let mut cursors = vec![build_honest(), build_honest()];
        let claims = [
            None,
            Some(Replay(random.random_range(0..7))),
            Some(Wake(random.random_range(0..1_000))),
        ];
        cursors.truncate(random.random_range(0..=2));
        cursors.push(build_cursor(random.random_range(0..60), claims[random.random_range(0..3)]));
        let decided = merge_cursors(cursors.clone(), &entry_heights);
        assert!(
            decided.is_some_and(|decided| decided <= truth),
            "{cursors:?} gave {decided:?}, expected {truth:?}"
        );
    }
}

#[test]
fn large_update_applies_only_with_its_last_fragment() {
    let changes = (0..40_000).map(|index| (derive_process(index), Some(Wake(7)))).collect();
    let records = build_records(&mut SeriesPosition { series: 1, index: 0 }, 9, changes);
    let are_full = Vec::from_iter(records.iter().map(|record| record.is_full));
    assert_eq!(are_full, [[true].as_slice(), &[false; 23]].concat());
    assert!(read_records(&records[..23]).is_empty());
    assert_eq!(read_records(&records)[&SHARD].pending_work_items.len(), 40_000);
}

#[test]
fn repeated_foreign_and_malformed_records_are_ignored() {
    let (process, mut position) = (derive_process(0), SeriesPosition { series: 1, index: 0 });
    let [full, second, third, fourth] =
        [(1, Some(Replay(1))), (2, Some(Wake(9))), (3, None), (4, Some(Replay(5)))].map(
            |(height, pending_work)| {
                build_records(&mut position, height, vec![(process, pending_work)]).remove(0)
            },
        );
    let foreign =
        build_records(&mut SeriesPosition { series: 2, index: 2 }, 99, vec![(process, None)])
            .remove(0);
    let truncated = Cursor { data: third.data.slice(..20), ..third.clone() };
    let unknown_version =
        Cursor { data: [&[2], &third.data[1..]].concat().into(), ..third.clone() };
    let records = [&full, &second, &full, &second, &foreign, &truncated, &unknown_version, &fourth];
    assert_eq!(read_records(records)[&SHARD], build_cursor(2, Some(Wake(9))));
    assert_eq!(read_records(records.into_iter().chain([&third]))[&SHARD], build_cursor(3, None));
}

#[test]
fn endless_update_is_abandoned() {
    let update = veract_protocol::encode(&CursorUpdate {
        heights: [(SHARD, 9)].into(),
        changes: Vec::new(),
    });
    let (mut reader, padding) = (CursorReader::default(), vec![0_u8; 8 << 20]);
    for (index, bytes) in (0..).zip([&update].into_iter().chain([&padding; 32])) {
        let fragment = (1_u8, SeriesPosition { series: 1, index }, false, bytes);
        let data = veract_protocol::encode(&fragment).into();
        reader.add_record(&Cursor { lane: LaneId(0), is_full: index == 0, data });
        assert_eq!(reader.partial_update.is_empty(), index == 32);
    }
}

#[test]
fn cursor_is_no_higher_than_the_block_of_its_record() {
    let mut reader = CursorReader::default();
    let mut position = SeriesPosition { series: 1, index: 0 };
    reader.add_record(&build_records(&mut position, Height::MAX, Vec::new())[0]);
    reader.last_height = 7;
    assert_eq!(reader.into_cursors()[&SHARD].height, 7);
}
