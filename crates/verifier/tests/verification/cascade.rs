//! Verification of whole cascades.

use veract_protocol::{MessageId, ProcessId};
use veract_verifier::Level;

use crate::{assert_error, network::Network};

#[test]
fn ten_hops_verify_from_any_of_their_messages() {
    let mut network = Network::new();
    let processes = [0, 1, 2].map(|shard| network.spawn_process(shard));
    network.extend_log(processes[1], 25);
    let route: Vec<ProcessId> = processes.into_iter().cycle().take(10).collect();
    let payload: Vec<u8> = route[1..].iter().flat_map(|process| process.0).collect();
    let first_id = network.send_message(route[0], &payload).message_id();
    network.extend_log(processes[0], 40);
    network.deliver_all();

    let last_id = network.results[&(processes[0], 43)].message_id;
    for (message_id, level) in [(first_id, Level::Full), (last_id, Level::Segment)] {
        let report =
            network.with_verifier(|verifier| verifier.verify_cascade(message_id, level)).unwrap();
        assert_eq!((report.is_settled(), report.depth(), report.level), (true, 10, level));
        assert!(report.messages.iter().map(|message| message.process).eq(route.iter().copied()));
        for message in &report.messages {
            assert_eq!(
                message.state_root,
                network.get_state(message.process, message.slot).get_state_root()
            );
        }
    }
}

#[test]
fn unknown_message_is_not_a_verdict() {
    let (network, _) = Network::with_log(2);
    let result =
        network.with_verifier(|verifier| verifier.verify_cascade(MessageId([7; 32]), Level::Full));
    assert!(matches!(result, Err(veract_verifier::Error::Source(_))));
    assert_error(result, "not found");
}
