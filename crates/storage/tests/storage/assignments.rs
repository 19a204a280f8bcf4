//! Look-ups of many stored messages at once.

use veract_packets::{Request, Response};
use veract_protocol::{testing::derive_key, *};

use crate::harness::{CLIENT, Harness, LANE, SCHEDULER, build_network, build_proposal};

#[test]
fn stored_messages_of_one_proposal_share_one_assignment() {
    let (mut network, process) = build_network();
    let mut harness = Harness::new(&mut network, LANE);
    let (key, mut expected, mut keys) = (derive_key("client"), Vec::new(), Vec::new());
    for message_count in [5, 3] {
        let sign_message = |_| network.sign_message(&key, process, b"");
        let messages = Vec::from_iter((0..message_count).map(sign_message));
        let message_ids = Vec::from_iter(messages[1..].iter().map(ClientMessage::compute_id));
        keys.extend(message_ids.iter().map(|message_id| (process, *message_id)));
        expected.push(message_ids);
        harness.send_packet(SCHEDULER, build_proposal(&mut network, messages)).unwrap();
        harness.run_for(5 * MILLISECOND);
    }
    let absent = (process, network.sign_message(&key, process, b"").compute_id());
    keys.insert(2, absent);
    let Ok(Response::Assignments(page)) =
        harness.fetch_response(CLIENT, Request::FindAssignments(keys))
    else {
        panic!("the response has no assignments")
    };
    page.iter().for_each(|assignment| assignment.verify(&network.registry).unwrap());
    let list_ids = |item: &Assignment| Vec::from_iter(item.entries().map(HashedEntry::message_id));
    assert_eq!(Vec::from_iter(page.iter().map(list_ids)), expected);
    let response = harness.fetch_response(CLIENT, Request::FindAssignments(vec![absent]));
    assert!(matches!(response, Err(Error::NotFound(_))), "{response:?}");
}
