//! Sends frames of clients, schedulers and compute units into a running simulated network, whose
//! oracle checks the promises. Storage nodes may only crash, so none of them sends a changed frame.
//!
//! A network receives many inputs, so a failure may need the inputs that preceded it.

#![no_main]

use std::cell::RefCell;

use veract_fuzz::frames::{decode_input, start_network};
use veract_packets::{Packet, Request};
use veract_protocol::{MILLISECOND, NodeRole, SECOND};
use veract_sim::World;
use veract_state_machine::Peer;

/// Virtual time after which the network is replaced, which bounds the size of its logs.
const MAX_NETWORK_AGE: u64 = 100 * SECOND;

thread_local! {
    static WORLD: RefCell<World> = RefCell::new(start_network(|_| {}).0);
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    WORLD.with_borrow_mut(|world| {
        let registry = world.oracle.registry();
        if let Some((from, to, mut packet)) = decode_input(registry, input)
            && from.peer.require_role(registry, NodeRole::Storage).is_err()
        {
            restrict_read(&mut packet);
            if let Packet::Results(results) = &packet
                && from.peer == Peer::Node(results.signer)
            {
                world.oracle.add_injected_results(results);
            }
            world.send_packet(from, to, packet);
            world.run_for(3 * MILLISECOND);
        }
        if world.now() > MAX_NETWORK_AGE {
            *world = start_network(|_| {}).0;
        }
    });
});

/// The oracle knows only one query, and no state before slot 1.
fn restrict_read(packet: &mut Packet) {
    let Packet::Request { request, .. } = packet else { return };
    if let Request::ReadState { query: Some(query), .. } = &mut **request {
        *query = veract_sim::QUERY.into();
    }
    if let Request::ReadState { slot, .. } | Request::DryRun { slot, .. } = &mut **request {
        *slot = (*slot).max(1);
    }
}
