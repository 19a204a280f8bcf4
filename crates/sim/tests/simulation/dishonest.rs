//! One lying scheduler or compute unit.

use veract_protocol::{MILLISECOND, NodeStatus, SECOND};
use veract_sim::{Fault, Layout, Lie};

use crate::support::Simulation;

#[test]
fn storage_refuses_repeated_forged_skipped_shifted_and_hidden_entries() {
    for lie in
        [Lie::RepeatMessage, Lie::ForgeMessage, Lie::SkipSlot, Lie::ShiftTimestamp, Lie::HideLeaf]
    {
        let mut simulation = Simulation::new(1);
        simulation.world.set_lie(simulation.home, lie);
        for _ in 0..50 {
            simulation.assign_command("relay 2", 10 * SECOND);
            simulation.world.run_for(20 * MILLISECOND);
        }
        simulation.heal_and_verify();
        let counter = match lie {
            Lie::ForgeMessage | Lie::HideLeaf => "storage_forged_proposals",
            _ => "storage_proposals_refused",
        };
        assert!(simulation.world.get_count(counter) >= 5, "{lie:?}");
        assert_eq!(simulation.world.oracle.get_last_slot(simulation.process), 151, "{lie:?}");
    }
}

/// An escalation would replace it only after about 4 s, and again after each exclusion.
#[test]
fn scheduler_that_falsifies_every_proposal_loses_its_shards() {
    let mut simulation = Simulation::new(1);
    simulation.world.set_lie(simulation.home, Lie::SkipEverySlot);
    let start_time = simulation.world.now();
    while simulation.world.now() < start_time + 40 * SECOND {
        simulation.assign_command("relay 2", 2 * SECOND);
        simulation.world.run_for(100 * MILLISECOND);
    }
    // The exclusions take 10, 20 and 40 s, and a single false proposal begins each but the first.
    assert_eq!(simulation.world.get_count("storage_proposals_refused"), 7);
    simulation.world.end_all_lies();
    simulation.world.run_for(40 * SECOND);
    simulation.assign_command("", SECOND);
    assert_eq!(simulation.get_holder(), simulation.home);
    simulation.heal_and_verify();
}

#[test]
fn byzantine_node_is_convicted_and_replaced() {
    for lie in [Lie::Equivocate, Lie::FalseLogHash, Lie::FalseExecution, Lie::HideOutbox] {
        let mut simulation = Simulation::new(2);
        let byzantine_node =
            if lie == Lie::Equivocate { simulation.home } else { simulation.get_committee()[0] };
        simulation.world.client.submits_fraud_proofs = true;
        simulation.world.set_lie(byzantine_node, lie);
        for _ in 0..30 {
            simulation.assign_command("relay 2", 10 * SECOND);
        }
        simulation.heal_and_verify();
        let status = simulation.world.oracle.registry().get_node(byzantine_node).unwrap().status;
        assert_eq!(status, NodeStatus::Convicted, "{lie:?}");
        simulation.assign_command("", 2 * SECOND);
        assert!(
            simulation.get_holder() != byzantine_node
                && !simulation.get_committee().contains(&byzantine_node)
        );
    }
}

#[test]
fn outbox_that_one_member_hides_is_delivered_after_the_honest_two_lose_their_state() {
    Layout::default().list_variants().into_iter().for_each(check_hidden_outbox);
}

fn check_hidden_outbox(layout: Layout) {
    let mut simulation = Simulation::with_layout(3, layout);
    let (process, committee) = (simulation.process, simulation.get_committee());
    simulation.world.set_lie(committee[0], Lie::HideOutbox);
    // The outbox stays undelivered, and one honest cursor stays below the Byzantine node's.
    simulation.world.set_lie(simulation.home, Lie::IgnoreDeliveries);
    simulation.world.start_fault(Fault::Pause(committee[1]));
    simulation.assign_command("fanout 3 self echo", SECOND);
    simulation.world.run_for(3 * SECOND);
    assert_eq!(simulation.world.oracle.get_last_slot(process), 2);
    simulation.world.start_fault(Fault::Kill(committee[1..].to_vec()));
    simulation.world.end_all_faults();
    simulation
        .world
        .wait_until("delivery", 10 * SECOND, |world| world.oracle.get_last_slot(process) == 5);
    simulation.heal_and_verify();
}
