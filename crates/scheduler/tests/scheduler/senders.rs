//! The keys that share a connection, as a gateway's users do.

use super::*;

impl Harness {
    /// Returns a packet with one message from the key `name`, and the id of that message.
    fn build_message(&mut self, name: &str, payload: &[u8]) -> (Packet, MessageId) {
        let message = self.network.sign_message(&derive_key(name), self.process, payload);
        let message_id = message.compute_id();
        (Packet::Submit { messages: vec![message], watch: false }, message_id)
    }

    /// Returns the ids of the messages that are refused when `Client(0)` sends `packets`.
    fn list_refused_ids(&mut self, packets: impl IntoIterator<Item = Packet>) -> Vec<MessageId> {
        let packets = self.run_round(std::iter::repeat(Peer::Client(0)).zip(packets));
        let rejections = packets.into_iter().flat_map(|packet| match packet {
            Packet::Rejected(rejections) => rejections,
            _ => Vec::new(),
        });
        rejections.map(|(message_id, _)| message_id).collect()
    }
}

fn list_entry_ids(packets: &[Packet]) -> Vec<MessageId> {
    let proposals = packets.chunks(1).filter_map(find_proposal);
    proposals.flat_map(|proposal| &proposal.entries).map(HashedEntry::message_id).collect()
}

#[test]
fn message_does_not_wait_for_the_backlog_of_another_key_on_its_connection() {
    let mut harness = Harness::with_active_grant();
    harness.send_credit(Credit { client_bytes: 8 * 256, ..Credit::FULL });
    let backlog = harness.build_submission(100);
    let (submission, message_id) = harness.build_message("other", b"");
    let packets = harness.run_round([(Peer::Client(0), backlog), (Peer::Client(0), submission)]);
    let entry_ids = list_entry_ids(&packets);
    assert_eq!(entry_ids.len(), 8);
    assert!(entry_ids.contains(&message_id));
}

#[test]
fn message_passes_a_window_that_another_key_on_its_connection_has_filled() {
    let mut harness = Harness::with_active_grant();
    let backlog = harness.build_submission(600);
    assert_eq!(list_entry_ids(&harness.run_round([(Peer::Client(0), backlog)])).len(), 512);
    harness.now = 10 * MILLISECOND;
    let (submission, message_id) = harness.build_message("other", b"");
    assert_eq!(list_entry_ids(&harness.run_round([(Peer::Client(0), submission)])), [message_id]);
}

#[test]
fn many_keys_share_the_turns_of_their_connection_and_each_keeps_its_order() {
    let mut harness = Harness::with_active_grant();
    harness.send_credit(Credit { client_bytes: 40 * 256, ..Credit::FULL });
    let build_input = |index| {
        let (packet, message_id) = harness.build_message(&format!("key {}", index / 2), b"");
        ((Peer::Client(0), packet), message_id)
    };
    let (mut inputs, ids): (Vec<_>, Vec<_>) = (0..30).map(build_input).unzip();
    inputs.push((Peer::Client(1), harness.build_submission(100)));
    let mut entry_ids = list_entry_ids(&harness.run_round(inputs));
    assert_eq!(entry_ids.len(), 40);
    entry_ids.retain(|id| ids.contains(id));
    let expected_indexes = (0..30).step_by(2).chain((1..10).step_by(2));
    assert_eq!(entry_ids, Vec::from_iter(expected_indexes.map(|index| ids[index])));
}

#[test]
fn full_queue_of_one_key_refuses_no_other_key() {
    let mut harness = Harness::with_active_grant();
    harness.send_credit(Credit { client_bytes: 256, ..Credit::FULL });
    let names = ["client"; 7].into_iter().chain(["other"; 2]);
    let (packets, ids): (Vec<_>, Vec<_>) =
        names.map(|name| harness.build_message(name, &[0; 1_000_000])).unzip();
    assert_eq!(harness.list_refused_ids(packets), ids[5..7]);

    // Further keys can only double the queue.
    let build_packet = |index| harness.build_message(&format!("key {index}"), &[0; 1_000_000]).0;
    let packets = Vec::from_iter((0..10).map(build_packet));
    assert_eq!(harness.list_refused_ids(packets).len(), 7);
}

#[test]
fn overload_refuses_another_key_only_while_many_keys_have_waited() {
    for (key_count, is_refused) in [(1, false), (100, true)] {
        let mut harness = Harness::with_active_grant();
        harness.send_credit(Credit { client_bytes: 256, ..Credit::FULL });
        let build_packet =
            |index| harness.build_message(&format!("key {}", index % key_count), b"").0;
        let backlog = Vec::from_iter((0..100).map(build_packet));
        assert_eq!(harness.list_refused_ids(backlog), []);
        harness.now = SECOND;
        let (submission, _) = harness.build_message("other", b"");
        assert_eq!(harness.list_refused_ids([submission]).len(), usize::from(is_refused));
    }
}
