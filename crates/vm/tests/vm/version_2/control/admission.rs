//! The admission state finds the controller without execution. A pause refuses all other keys.

use std::collections::VecDeque;

use rand::prelude::*;
use veract_protocol::testing::build_version_5_flags;
use veract_protocol::{
    Action, Body, Controller, Entry, EntryFlags, HashedEntry, Message, NetworkId, ProcessId,
    PublicKey, admission::ShardState,
};

use super::{PEER, spawn_controlled};
use crate::harness::OWNER;

const SENDERS: [Controller; 4] = [
    Controller::Key(OWNER),
    Controller::Key(PublicKey([77; 32])),
    Controller::Process(PEER),
    Controller::Process(ProcessId([78; 24])),
];

#[test]
fn admission_state_has_the_controller_after_any_transfers_and_pauses() {
    let mut deferred_transfer_count = 0;
    // In the last seed, a process has deferred transfers from before and after the flags change.
    for seed in (0..3_000).chain([8_893]) {
        let (mut random, mut process) = (StdRng::seed_from_u64(seed), spawn_controlled());
        let (id, mut state) = (process.process.id(), ShardState::new(NetworkId([0; 32])));
        state.append_entry(&process.entries[0], state.get_head(id).unwrap());
        let (mut copies, mut is_paused) = (VecDeque::new(), true);
        // The entries before this step have the flags of an earlier release.
        let upgrade_step = if seed % 2 == 0 { 0 } else { random.random_range(0..30) };
        for step in 0..40 {
            is_paused ^= random.random_bool(if is_paused { 0.2 } else { 0.1 });
            process.timestamp += random.random_range(0..2);
            let message = copies
                .pop_front_if(|_| random.random_bool(if is_paused { 0.05 } else { 0.9 }))
                .unwrap_or_else(|| {
                    let [sender, successor] =
                        [(); 2].map(|()| *SENDERS.choose(&mut random).unwrap());
                    // An operation is deferred only behind another message.
                    let body = match random.random_bool(0.2) {
                        true => Body::from_payload(""),
                        false => Body::new(Action::SetController(Some(successor)), ""),
                    };
                    match (sender, process.build_message(body.clone())) {
                        (Controller::Key(key), Message::Client(mut message)) => {
                            message.sender = key;
                            Message::Client(message)
                        }
                        (Controller::Process(source), _) => process.build_delivery(source, body),
                        (_, message) => panic!("{message:?} is not a client's"),
                    }
                });
            let flags = match step < upgrade_step {
                true if is_paused => EntryFlags::PAUSED,
                true => EntryFlags::default(),
                false => build_version_5_flags(&message, false, is_paused),
            };
            let entry =
                HashedEntry::new(Entry { flags, ..process.build_entry(message).into_entry() });
            let (head, controllers) = (state.get_head(id).unwrap(), state.export_snapshot().pop());
            state.append_entry(&entry, head);
            state.revert_entry(&entry, head);
            assert_eq!(state.export_snapshot().pop(), controllers, "seed {seed}, step {step}");
            state.append_entry(&entry, head);
            let is_copy = entry.message.body().unwrap().deferral().is_some();
            let previous_controller = process.process.controller();
            let deliveries = process.apply_entry(entry).deliveries.into_iter();
            copies.extend(deliveries.map(|(_, copy)| Message::Delivery(copy)));
            let code = process.process.describe_code();
            deferred_transfer_count +=
                usize::from(is_copy && code.controller != previous_controller);
            if let (Some(Controller::Key(key)), 0) = (code.controller, code.deferred_count) {
                assert!(state.is_named_controller(id, key).unwrap(), "seed {seed}, step {step}");
            }
        }
    }
    assert!(deferred_transfer_count > 1_000, "{deferred_transfer_count} deferred transfers");
}
