//! Decodes a frame, and passes it to each role's `prepare` and to the checks of a client.

#![no_main]

use std::sync::{Arc, LazyLock};

use veract_compute::ComputeMachine;
use veract_fuzz::frames::{FIRST_READ_HEIGHT, decode_input, start_network};
use veract_packets::{Packet, Response};
use veract_protocol::{LaneId, Registry};
use veract_scheduler::SchedulerMachine;
use veract_state_machine::Machine;
use veract_storage::StorageMachine;

static REGISTRY: LazyLock<Arc<Registry>> =
    LazyLock::new(|| start_network(|_| {}).0.oracle.registry().clone());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let registry = &**REGISTRY;
    let Some((from, to, packet)) = decode_input(registry, input) else { return };
    _ = SchedulerMachine::prepare(registry, to.lane, from, packet.clone());
    _ = StorageMachine::prepare(registry, to.lane, from, packet.clone());
    _ = ComputeMachine::prepare(registry, to.lane, from, packet.clone());
    let response = match packet {
        Packet::Response { response, .. } => response.unwrap_or(Response::Done),
        Packet::Assigned(assignment) => Response::Assignment(assignment),
        Packet::Results(results) => Response::Results(results),
        Packet::Registry(update) => Response::Registry(Some(*update)),
        Packet::Granted { grant, .. } => Response::Grant(grant),
        _ => return,
    };
    verify_response(registry, to.lane, response);
});

fn verify_response(registry: &Registry, lane: LaneId, response: Response) {
    match response {
        Response::Log(page) => {
            if let Some((process, slot)) =
                page.entries.first().map(|entry| (entry.process(), entry.slot))
            {
                _ = page.verify(registry, process, slot, true);
            }
        }
        Response::Feed(Some(feed)) => _ = feed.verify(registry, lane),
        Response::Blocks(Some(blocks)) => _ = blocks.verify(registry, lane, FIRST_READ_HEIGHT),
        Response::Assignment(assignment) => _ = assignment.verify(registry),
        Response::Grant(grant) => _ = grant.verify(registry),
        Response::Checkpoints(checkpoints) => {
            checkpoints.iter().for_each(|checkpoint| _ = checkpoint.verify(registry));
        }
        Response::Registry(Some(update)) => {
            _ = Registry::new(registry.genesis().clone()).unwrap().apply_update(&update);
        }
        Response::State(answer) => _ = answer.verify(registry),
        Response::DryRun(answer) => _ = answer.verify(registry),
        Response::Results(results) => _ = results.verify(registry),
        _ => {}
    }
}
