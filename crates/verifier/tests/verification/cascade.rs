//! Verification of whole cascades.

use veract_protocol::{Body, Delivery, Message, MessageId, ProcessId, SECOND, Timer};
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

#[test]
fn forged_message_that_displaced_a_true_one_is_invalid_and_so_are_its_descendants() {
    let mut network = Network::new();
    let [first, second, third] = [0, 1, 2].map(|shard| network.spawn_process(shard));
    let first_id = network.send_message(first, &second.0).message_id();
    let delivery = network.outbox.pop_front().unwrap();
    let forged = Delivery { body: Body::from_payload(third.0.to_vec()), ..delivery };
    let forged_id = network.schedule_message(Message::Delivery(forged)).message_id();
    network.deliver_all();

    let descendant_id = network.results[&(third, 2)].message_id;
    network.with_verifier(|verifier| {
        assert!(!verifier.verify_cascade(first_id, Level::Full).unwrap().is_settled());
        verifier.verify_senders(first_id, Level::Full).unwrap();
        for (message_id, level) in [(forged_id, Level::Full), (descendant_id, Level::Segment)] {
            let cascade = verifier.verify_cascade(message_id, level).map(drop);
            for result in [cascade, verifier.verify_senders(message_id, level)] {
                assert!(matches!(result, Err(veract_verifier::Error::Invalid(_))), "{result:?}");
                assert_error(result, &format!("message {forged_id} is in the log, but"));
            }
        }
    });
}

#[test]
fn message_that_names_its_own_slot_as_its_sender_is_invalid() {
    let mut network = Network::new();
    let process = network.spawn_process(0);
    network.send_message(process, &process.0);
    let forged = Delivery { source_slot: 3, ..network.outbox.pop_front().unwrap() };
    let message_id = network.schedule_message(Message::Delivery(forged)).message_id();
    let result = network.with_verifier(|verifier| verifier.verify_cascade(message_id, Level::Full));
    assert_error(result, "claims to have caused itself");
}

#[test]
fn forged_timer_is_invalid_and_a_replaced_one_is_valid() {
    let (mut network, process) = Network::with_log(25);
    let wake_time = network.chain.time + SECOND;
    let [replaced, pending] = [wake_time, wake_time - 1].map(|wake_time| Timer {
        process,
        source_slot: network.send_message(process, &wake_time.to_le_bytes()).slot,
        wake_time,
    });
    network.extend_log(process, 45);
    let never_set = Timer { source_slot: pending.source_slot + 1, ..pending };
    let [true_id, forged_ids @ ..] = [replaced, Timer { wake_time: 1, ..pending }, never_set]
        .map(|timer| network.schedule_message(Message::Timer(timer)).message_id());

    network.with_verifier(|verifier| {
        for level in [Level::Full, Level::Segment] {
            assert!(verifier.verify_cascade(true_id, level).unwrap().is_settled());
            for id in forged_ids {
                let cascade = verifier.verify_cascade(id, level).map(drop);
                for result in [cascade, verifier.verify_senders(id, level)] {
                    assert!(
                        matches!(result, Err(veract_verifier::Error::Invalid(_))),
                        "{result:?}"
                    );
                    assert_error(result, "does not set it");
                }
            }
        }
    });
}
