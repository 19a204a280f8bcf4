//! The run of one seed with colluding compute units: false and withheld messages under faults, which
//! an auditor must get repaired.

use rand::{RngExt, seq::SliceRandom};
use veract_protocol::{LaneId, MILLISECOND, Message, NodeId, NodeRole, ProcessId, SECOND};

use crate::{Conditions, Fault, Layout, Lie, Report, Workload, World, layout::choose_value};

const ROUND_COUNT: usize = 12;
const MESSAGES_PER_ROUND: usize = 25;
/// A whole committee and a spare unit remain after three convictions.
const UNIT_COUNT: usize = 7;

/// Runs `seed`.
///
/// # Panics
/// If a true message gets no slot or two, or if the marks are not exactly the false messages.
pub fn run_repair_scenario(seed: u64) -> Report {
    let layout =
        Layout { compute_count: UNIT_COUNT, ..Layout::from_seed(seed) }.with_local_states();
    let layout = if seed % 3 == 2 { layout.with_validators(3) } else { layout };
    tracing::info!(seed, ?layout, "repair run starts");
    let world = &mut World::new(seed, layout);
    let mut workload = Workload::spawn_processes(world);
    let source = workload.stress[0];
    let mut colluders = world.oracle.registry().get_committee(source.shard()).to_vec();
    colluders.shuffle(&mut world.random);
    colluders.truncate(world.random.random_range(2..=3));
    let lie = choose_value(
        &mut world.random,
        &[Lie::AlterMessages, Lie::WithholdMessages, Lie::InventMessages],
    );
    let [first_lying_round, first_audited_round] =
        [0..4, 2..ROUND_COUNT].map(|rounds| world.random.random_range(rounds));
    for round in 0..ROUND_COUNT {
        if round == first_lying_round {
            colluders.iter().for_each(|unit| world.set_lie(*unit, lie));
        }
        world.client.is_auditing |= round == first_audited_round;
        let messages =
            Vec::from_iter((0..MESSAGES_PER_ROUND).map(|_| workload.draw_message(world)));
        let target = choose_value(&mut world.random, &workload.stress);
        let fan_out = workload.sign_message(world, source, format!("fanout 3 {target} echo"));
        world.submit_messages(messages.into_iter().chain([fan_out]));
        if round >= first_lying_round {
            deviate_once(world, &colluders, source, target);
        }
        if world.random.random() {
            let (fault, duration) = (draw_fault(world), world.random.random_range(0..2 * SECOND));
            world.inject_fault(fault, duration);
        }
        let duration = world.random.random_range(0..1_500 * MILLISECOND);
        world.run_for(duration);
    }
    // The real auditor convicts units that withhold messages only if their results are false.
    for unit in colluders.into_iter().filter(|_| lie == Lie::WithholdMessages) {
        convict_once(world, unit, source);
    }
    world.heal_and_verify();
    workload.check_market(world);
    Report::from_world(world)
}

fn convict_once(world: &mut World, unit: NodeId, process: ProcessId) {
    world.end_all_faults();
    world.wait_until("the earlier proofs", 60 * SECOND, |world| {
        !world.client.has_control_requests()
    });
    if !world.oracle.registry().is_convicted(unit) {
        world.convict_on_purpose(unit, process);
    }
}

/// Lets `colluders` do one thing besides their lie.
fn deviate_once(world: &mut World, colluders: &[NodeId], source: ProcessId, target: ProcessId) {
    let last_slot = world.oracle.get_last_slot(source);
    match world.random.random_range(0..8) {
        0..=2 => {
            let source_slot = world.random.random_range(1..=last_slot);
            let count = world.random.random_range(1..8);
            world.invent_messages(colluders, (source, source_slot), target, count)
        }
        // A scheduled message, true or false, or else a false correction.
        3..=4 => {
            let Some((proposal, index)) = world.oracle.find_last_delivery(target) else { return };
            let mut message = proposal.entries[index].message.clone();
            if let Message::Delivery(delivery) = &mut message
                && delivery.body.spawn().is_none()
                && world.random.random()
            {
                delivery.body.payload = "echo corrected".into();
            }
            world.submit_as_repairs(colluders, vec![message])
        }
        5 => world.request_repair((1..=last_slot).map(|slot| (source, slot))),
        6 => {
            let unit = choose_value(&mut world.random, colluders);
            if !world.client.has_control_requests() && !world.oracle.registry().is_convicted(unit) {
                world.convict_on_purpose(unit, source)
            }
        }
        _ => {}
    }
}

/// Draws a failover or a rollback.
fn draw_fault(world: &mut World) -> Fault {
    let lane = LaneId(world.random.random_range(0..world.layout.parameters.lane_count));
    let role = choose_value(&mut world.random, &[NodeRole::Scheduler, NodeRole::Compute]);
    let nodes = world.list_nodes(role);
    let node = choose_value(&mut world.random, &nodes);
    match (world.random.random_range(0..6), world.find_leader(lane)) {
        (0, Some(leader)) => Fault::Kill(vec![leader]),
        (1, Some(leader)) => Fault::ReplicationLoss(leader, lane),
        (2, _) => Fault::Kill(nodes),
        (3, _) => {
            Fault::Network(Conditions { loss: 0.05, duplication: 0.3, ..Conditions::default() })
        }
        _ => Fault::Kill(vec![node]),
    }
}
