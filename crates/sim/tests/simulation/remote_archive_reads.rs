//! Reads of deleted blocks across regions, where each fetch costs a round trip.

use veract_packets::{Packet, Request, Response};
use veract_protocol::{MILLISECOND, NodeRole, SECOND};
use veract_sim::Layout;

use crate::{
    archive::send_messages_until, archived_loads::create_processes_in, support::Simulation,
};

pub fn build_layout() -> Layout {
    Layout::default().with_three_regions().with_deletion(SECOND)
}

/// Returns the response of a node in the client's region, and the time that it has taken.
pub fn time_request(simulation: &mut Simulation, request: Request) -> (Response, u64) {
    let world = &mut simulation.world;
    let (node, start_time) = (world.list_nodes(NodeRole::Storage)[0], world.now());
    world.send_from_client(
        node,
        simulation.lane,
        Packet::Request { id: u64::MAX, request: request.into() },
    );
    while world.now() < start_time + 20 * SECOND {
        world.recorded_packets = Some(Vec::new());
        world.run_for(10 * MILLISECOND);
        for (.., packet) in world.recorded_packets.take().unwrap() {
            if let Packet::Response { id: u64::MAX, response } = packet {
                let response = response.unwrap_or_else(|error| panic!("progress: {error}"));
                return (response, world.now() - start_time);
            }
        }
    }
    panic!("progress: no response within 20 s");
}

#[test]
fn slots_of_many_messages_are_found_in_few_round_trips() {
    check_slot_lookups(build_layout());
    // The read-ahead of a file's last chunks then covers little of it, as with real files.
    let mut layout = build_layout();
    layout.archive.as_mut().unwrap().chunk_bytes = 256;
    check_slot_lookups(layout);
}

fn check_slot_lookups(layout: Layout) {
    let (mut simulation, processes) = create_processes_in(layout);
    let oracle = &simulation.world.oracle;
    let list_messages = |&process| {
        [2, 5].map(|slot| (process, oracle.get_entry(process, slot).unwrap().message_id()))
    };
    let request = Request::FindSlots(processes.iter().flat_map(list_messages).collect());
    let (Response::Slots(slots), time) = time_request(&mut simulation, request) else {
        panic!("expected slots")
    };
    assert_eq!(slots, [Some(2), Some(5)].repeat(processes.len()));
    println!("{} slots in {} ms", slots.len(), time / MILLISECOND);
    assert!(time <= SECOND, "progress: the lookup has taken {} ms", time / MILLISECOND);
}

#[test]
fn checkpoints_are_listed_in_few_round_trips() {
    let mut simulation = Simulation::with_layout(8, build_layout());
    let (process, lane) = (simulation.process, simulation.lane);
    let checkpoint_slots = simulation.world.oracle.registry().parameters().checkpoint_slots;
    send_messages_until(&mut simulation, |world| {
        world.oracle.get_entry(process, 16 * checkpoint_slots).is_some()
    });
    let nodes = simulation.world.list_nodes(NodeRole::Storage);
    let height = simulation.world.oracle.get_lane_blocks(lane).len() as u64;
    send_messages_until(&mut simulation, |world| {
        world.get_deleted_height(nodes[0], lane) >= height
    });
    let request =
        Request::ListCheckpoints { process, first_slot: 1, last_slot: 16 * checkpoint_slots };
    let (Response::Checkpoints(checkpoints), time) = time_request(&mut simulation, request) else {
        panic!("expected checkpoints")
    };
    println!("{} checkpoints in {} ms", checkpoints.len(), time / MILLISECOND);
    assert!(checkpoints.len() >= 8, "{} checkpoints", checkpoints.len());
    assert!(time <= 600 * MILLISECOND, "progress: the listing has taken {} ms", time / MILLISECOND);
}

/// The longest round trip is 140 ms.
#[test]
fn pages_of_deleted_logs_take_at_most_three_round_trips() {
    let (mut simulation, processes) = create_processes_in(build_layout());
    let mut read_page = |process| {
        let request =
            Request::ReadLog { process, first_slot: 1, last_slot: 8, with_provenance: false };
        let (Response::Log(page), time) = time_request(&mut simulation, request) else {
            panic!("expected a log page")
        };
        assert_eq!(page.entries.len(), 8);
        time / MILLISECOND
    };
    let times = Vec::from_iter(processes.iter().step_by(16).map(|process| read_page(*process)));
    println!("the pages have taken {times:?} ms");
    assert!(
        times.iter().all(|time| *time < 4 * 140),
        "progress: the pages have taken {times:?} ms"
    );
}
