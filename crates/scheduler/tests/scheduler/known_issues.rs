//! Open bugs; see docs/known-issues.md.

use super::*;

/// A gateway's users share its connection.
#[test]
fn message_does_not_wait_for_the_backlog_of_another_key_on_its_connection() {
    let mut harness = Harness::with_active_grant();
    harness.send_credit(Credit { client_bytes: 8 * 256, ..Credit::FULL });
    let backlog = harness.build_submission(100);
    let message = harness.network.sign_message(&derive_key("other"), harness.process, b"");
    let message_id = message.compute_id();
    let submission = Packet::Submit { messages: vec![message], watch: false };
    let packets = harness.run_round([(Peer::Client(0), backlog), (Peer::Client(0), submission)]);
    let entries = &find_proposal(&packets).unwrap().entries;
    assert_eq!(entries.len(), 8);
    expect_failure!(assert!(entries.iter().any(|entry| entry.message_id() == message_id)));
}
