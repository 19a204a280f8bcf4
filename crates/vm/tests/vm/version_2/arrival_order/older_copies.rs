//! The order of timers and of the messages that entries without `ARRIVAL_ORDER` have deferred.

use super::*;

impl Scheduler {
    fn defer_in_older_log(&mut self, message: Message) {
        let entry = self.process.build_entry(message).into_entry();
        let entry = HashedEntry::new(Entry { flags: EntryFlags::PAUSED, ..entry });
        let (_, copy) = self.process.apply_entry(entry).deliveries.remove(0);
        self.outbox.push_back(Message::Delivery(copy));
    }

    fn defer_event_in_older_log(&mut self, source: ProcessId, event: u32) {
        let body = Body::from_payload(build_event(event).encode());
        self.defer_in_older_log(self.process.build_delivery(source, body));
    }

    fn rotate_older_copies(&mut self, count: usize) {
        for _ in 0..count {
            let copy = self.outbox.pop_front().unwrap();
            self.defer_in_older_log(copy);
        }
    }
}

#[test]
fn timer_does_not_overtake_an_older_log_copy_that_is_deferred_again() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    scheduler.process.run_calls(&build_event(100).defer_until(2_000, SCRATCH));
    scheduler.defer_event_in_older_log(PEER, 1);
    scheduler.process.timestamp = 3_000;
    scheduler.defer_event_in_older_log(ProcessId([0; 24]), 2);
    scheduler.is_paused = true;
    scheduler.deliver_copy();
    assert_eq!(scheduler.run_until_idle(), [1, 100, 2]);
}

/// Defers `message_count` messages, each with a timer 50 µs after it. After each, the older log defers as many
/// copies again as `count_rotations` returns. Checks the order, and returns the slots of the newer log.
fn check_older_copies(
    scheduler: &mut Scheduler,
    message_count: u32,
    mut count_rotations: impl FnMut(u32) -> usize,
) -> u64 {
    let get_arrival = |index| 10_000 + 1_000 * index;
    for wake_time in (0..message_count).map(|index| get_arrival(index) + 50) {
        scheduler.process.run_calls(&build_event(wake_time).defer_until(wake_time, SCRATCH));
    }
    for index in 0..message_count {
        scheduler.process.timestamp = get_arrival(index).into();
        scheduler.defer_event_in_older_log(ProcessId([(index % 7) as u8; 24]), get_arrival(index));
        scheduler.rotate_older_copies(count_rotations(index));
    }
    scheduler.process.timestamp = get_arrival(message_count).into();
    let first_slot = scheduler.process.process.slot();
    let events = scheduler.run_until_idle();
    assert!(events.len() == 2 * message_count as usize && events.is_sorted(), "{events:?}");
    scheduler.process.process.slot() - first_slot
}

#[test]
fn timers_keep_their_order_among_copies_that_an_older_log_has_reordered() {
    for seed in 0..50 {
        let (mut random, mut scheduler) =
            (StdRng::seed_from_u64(seed), Scheduler::new(spawn_controlled()));
        check_older_copies(&mut scheduler, 7 + seed as u32, |_| random.random_range(0..4));
        if seed == 0 {
            scheduler.process.check_golden_log_v2("reordered-copies", 36);
        }
    }
}

#[test]
fn copies_of_an_older_log_with_two_pauses_take_at_most_three_rotations() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    let slot_count =
        check_older_copies(&mut scheduler, 500, |index| 200 * usize::from(index == 499));
    assert!(slot_count <= 3 * 500, "{slot_count} slots");
}

#[test]
fn version_6_keeps_the_order_of_the_copies_that_an_older_log_has_left() {
    for seed in 0..50 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut scheduler = Scheduler { version: 6, ..Scheduler::new(spawn_controlled()) };
        check_older_copies(&mut scheduler, 7 + seed as u32, |_| random.random_range(0..4));
        if seed == 0 {
            scheduler.process.check_golden_log_v2("v6-reordered-copies", 36);
        }
    }
}
