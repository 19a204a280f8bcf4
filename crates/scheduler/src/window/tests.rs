use std::collections::VecDeque;

use veract_protocol::NodeId;

use super::{limit::MIN_LIMIT, *};

const CLIENT: Peer = Peer::Client(0);

#[derive(Default)]
struct Harness {
    window: CascadeWindow,
    now: Instant,
    admitted_count: u128,
}

impl Harness {
    /// Offers `count` messages from `sender`, and returns the cascades of those that are admitted.
    fn offer_messages(&mut self, sender: Peer, count: usize) -> Vec<CascadeId> {
        self.offer_to_owner(sender, 0, count)
    }

    fn offer_to_owner(&mut self, peer: Peer, owner: u8, count: usize) -> Vec<CascadeId> {
        self.offer_from_key(Flow { peer, owner: PublicKey([owner; 32]) }, 0, count)
    }

    fn offer_from_key(&mut self, flow: Flow, sender: u8, count: usize) -> Vec<CascadeId> {
        let sender = PublicKey([sender; 32]);
        let mut cascades = Vec::new();
        while cascades.len() < count && self.window.is_admitted(self.now, flow, sender, true) {
            self.admitted_count += 1;
            let cascade = *cascades.push_mut(CascadeId(self.admitted_count.to_le_bytes()));
            self.window.open_cascade(self.now, flow, sender, cascade);
        }
        cascades
    }

    fn report_result(&mut self, cascade: CascadeId, units: &[u16], message: u8, child_count: u16) {
        for unit in units {
            let report = Report { unit: NodeId(*unit), message_prefix: [message; 4], child_count };
            self.window.add_report(self.now, cascade, report, 2);
        }
    }

    fn advance_time(&mut self, duration: u64) {
        self.now += duration;
        self.window.run_timers(self.now, 0, 0);
    }
}

#[test]
fn cascade_is_open_until_two_units_have_reported_each_branch() {
    let mut harness = Harness::default();
    let cascade = harness.offer_messages(CLIENT, 1)[0];
    harness.report_result(cascade, &[2, 2], 0, 100);
    harness.report_result(cascade, &[0, 1], 0, 2);
    harness.report_result(cascade, &[0, 1, 2], 1, 0);
    harness.report_result(cascade, &[0], 2, 0);
    assert_eq!(harness.window.open_count(), 1);
    harness.report_result(cascade, &[1], 2, 0);
    assert_eq!(harness.window.open_count(), 0);
}

#[test]
fn full_window_leaves_a_share_to_other_clients_and_paces_escalations() {
    let mut harness = Harness { now: SECOND, ..Harness::default() };
    assert_eq!(harness.offer_messages(CLIENT, usize::MAX).len(), MIN_LIMIT);
    assert_eq!(harness.offer_messages(Peer::Client(1), usize::MAX).len(), MIN_LIMIT / 2);
    (2..100).for_each(|index| _ = harness.offer_messages(Peer::Client(index), usize::MAX));
    assert_eq!(harness.window.open_count(), 2 * MIN_LIMIT);
    for (delay, expected_count) in [(0, 64), (ESCALATION_INTERVAL - 1, 0), (1, 64)] {
        harness.now += delay;
        assert_eq!(harness.offer_messages(Peer::Node(NodeId(0)), 64).len(), expected_count);
    }
}

#[test]
fn owner_gets_its_share_on_the_connections_with_which_another_has_filled_the_window() {
    let mut harness = Harness::default();
    (0..100).for_each(|index| _ = harness.offer_to_owner(Peer::Client(index), 0, usize::MAX));
    assert_eq!(harness.offer_to_owner(CLIENT, 1, usize::MAX).len(), MIN_LIMIT / 2);
    assert_eq!(harness.offer_to_owner(Peer::Client(100), 0, 1).len(), 0);
}

#[test]
fn keys_of_a_full_flow_get_a_bounded_reserve() {
    let (mut harness, flow) =
        (Harness::default(), Flow { peer: CLIENT, owner: PublicKey([0; 32]) });
    let counts =
        Vec::from_iter((0..=255).map(|key| harness.offer_from_key(flow, key, usize::MAX).len()));
    assert_eq!(counts[..3], [MIN_LIMIT, MIN_LIMIT / 16, 22]);
    assert!(counts[64..].iter().all(|count| *count == 0));
    assert!(harness.offer_messages(Peer::Client(1), usize::MAX).len() > MIN_LIMIT / 4);
}

/// Quick messages raise the limit, and slow ones fill the window and then reduce the limit.
#[test]
fn cascades_from_before_a_reduction_of_the_limit_keep_out_no_other_owner_flow_or_key() {
    let mut harness = Harness::default();
    harness.window.limit.increase_value(MAX_LIMIT);
    let mut cascades = harness.offer_messages(CLIENT, usize::MAX);
    assert_eq!(cascades.len(), MAX_LIMIT);
    while harness.window.limit.value() > MIN_LIMIT {
        harness.report_result(cascades.pop().unwrap(), &[0, 1], 0, 0);
        harness.advance_time(SCAN_INTERVAL);
    }
    assert!(harness.window.open_count() > MAX_LIMIT - 20);
    assert_eq!(harness.offer_messages(CLIENT, 1).len(), 0);
    let flow = Flow { peer: CLIENT, owner: PublicKey([0; 32]) };
    assert_eq!(harness.offer_from_key(flow, 1, 1).len(), 1);
    assert_eq!(harness.offer_messages(Peer::Client(1), 1).len(), 1);
    assert_eq!(harness.offer_to_owner(CLIENT, 1, usize::MAX).len(), MIN_LIMIT / 2);
}

#[test]
fn admission_continues_in_bounded_memory_without_any_result() {
    let mut harness = Harness::default();
    for round in 0..20 {
        assert_eq!(
            harness.offer_messages(CLIENT, usize::MAX).len(),
            MAX_LIMIT.min(MIN_LIMIT << round)
        );
        harness.advance_time(MIN_STALL_TIMEOUT);
        assert!(harness.window.cascades.len() <= MAX_STALLED_CASCADES + 2 * MAX_LIMIT);
    }
}

/// One hot process executes 10,000 messages/s in order, while a quiet process answers at once.
#[test]
fn many_clients_at_three_times_capacity_leave_a_bounded_queue() {
    let (mut harness, mut queue) = (Harness::default(), VecDeque::new());
    for _ in 0..1_000 {
        (1..=100).for_each(|index| queue.extend(harness.offer_messages(Peer::Client(index), 3)));
        let quiet = harness.offer_messages(CLIENT, 1);
        assert_eq!(quiet.len(), 1);
        harness.advance_time(10 * MILLISECOND);
        queue
            .drain(..100)
            .chain(quiet)
            .for_each(|cascade| harness.report_result(cascade, &[0, 1], 0, 0));
        assert!(queue.len() <= 2_500, "{} messages are queued", queue.len());
    }
}
