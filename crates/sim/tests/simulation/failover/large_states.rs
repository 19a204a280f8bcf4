//! A holder keeps its shards while it loads their state, however long that takes.

use std::collections::BTreeSet;

use veract_packets::Packet;
use veract_protocol::{MILLISECOND, NodeRole, SECOND};
use veract_sim::{Conditions, Fault, Layout, Lie};
use veract_state_machine::Address;

use crate::support::Simulation;

/// A new holder loads one page of message ids per round trip, which outlasts an escalation's deadline.
#[test]
fn shard_with_many_unexpired_messages_takes_messages_after_a_failover() {
    const PAGE_COUNT: u64 = 24;
    const PAGE_ITEMS: u64 = 4_096;
    let layout = Layout { compute_count: 3, storage_count: 3, ..Layout::default() };
    let mut simulation = Simulation::with_layout(1, layout);
    let first_expiry = simulation.world.get_time() + 500 * SECOND;
    for page in 0..PAGE_COUNT {
        let sign_message = |index| {
            simulation.sign_with_expiry(page * PAGE_ITEMS + index, first_expiry + page * SECOND)
        };
        let messages = Vec::from_iter((0..PAGE_ITEMS).map(sign_message));
        simulation.world.submit_messages(messages);
        simulation.world.wait_until("the assignments", 10 * SECOND, |world| world.client.is_idle());
    }
    // The sum of three random delays gives a round trip of about 240 ms.
    let max_delay = 80 * MILLISECOND;
    for _ in 0..3 {
        let (loss, duplication, reordering) = Default::default();
        let conditions = Conditions { loss, duplication, reordering, delay: 1.0, max_delay };
        simulation.world.start_fault(Fault::Network(conditions));
    }
    assert!(simulation.is_assigned_within(5 * SECOND));
    simulation.world.start_fault(Fault::Kill(vec![simulation.get_holder()]));
    assert!(simulation.is_assigned_within(30 * SECOND));
    assert_eq!(simulation.world.get_count("storage_schedulers_replaced_by_escalation"), 0);
}

/// Stores `batch_count` times 4,096 messages, whose expiry times are `expiry_step` apart between
/// batches. Each link from the leader to a scheduler then has `bytes_per_second`.
pub fn build_large_shard(batch_count: u64, expiry_step: u64, bytes_per_second: u64) -> Simulation {
    let layout = Layout { compute_count: 3, storage_count: 1, ..Layout::default() };
    let mut simulation = Simulation::with_layout(1, layout);
    let first_expiry = simulation.world.get_time() + 500 * SECOND;
    for batch in 0..batch_count {
        let sign_message = |index| {
            simulation.sign_with_expiry(batch * 4_096 + index, first_expiry + batch * expiry_step)
        };
        let messages = Vec::from_iter((0..4_096).map(sign_message));
        simulation.world.submit_messages(messages);
        simulation.world.wait_until("the assignments", 10 * SECOND, |world| world.client.is_idle());
    }
    for scheduler in simulation.world.list_nodes(NodeRole::Scheduler) {
        simulation.world.limit_link(simulation.get_leader(), scheduler, bytes_per_second, 0);
    }
    simulation
}

/// Each page takes 660 ms, which is longer than the first timeout of its request.
#[test]
fn pages_on_a_slow_link_are_not_requested_again_and_again() {
    let mut simulation = build_large_shard(8, SECOND, 300_000);
    simulation.world.start_fault(Fault::Kill(vec![simulation.home]));
    assert!(simulation.is_assigned_within(6 * SECOND));
    simulation.world.run_for(20 * SECOND);
    assert_eq!(simulation.world.get_count("storage_schedulers_replaced_by_escalation"), 0);
    let page_count = simulation.world.get_count("scheduler_message_pages");
    assert!((7..14).contains(&page_count), "{page_count} copies of 7 pages");
}

/// The ids of one expiry second are part of the state that a holder needs before its first proposal.
#[test]
fn state_that_outlasts_an_escalation_is_loaded_once_and_shields_no_censor() {
    let mut simulation = build_large_shard(40, 0, 1_400_000);
    let (home, shard) = (simulation.home, simulation.process.shard());
    let count_replacements = |simulation: &Simulation| {
        simulation.world.get_count("storage_schedulers_replaced_by_escalation")
    };
    // The home returns long before its substitute has loaded the state, which takes 5.6 s.
    simulation.world.inject_fault(Fault::Kill(vec![home]), 100 * MILLISECOND);
    assert!(simulation.is_assigned_within(7 * SECOND));
    simulation.world.run_for(10 * SECOND);
    assert_eq!((simulation.get_holder(), count_replacements(&simulation)), (home, 0));

    // The home now ends each grant just before it has loaded the state again.
    simulation.world.set_lie(home, Lie::IgnoreClients);
    let [from, to] =
        [home, simulation.get_leader()].map(|node| Address::for_node(node, simulation.lane));
    let message_id = simulation.send_command("");
    for _ in 0..4 {
        let grant = simulation.world.oracle.get_grant(shard).unwrap().compute_hash();
        simulation.world.send_packet(from, to, Packet::ReleaseGrant(grant));
        simulation.world.run_for(5 * SECOND);
    }
    assert!(simulation.world.oracle.find_slot(message_id).is_some());
    assert_eq!(count_replacements(&simulation), 1);
}

/// Kills the home, and returns the number of grants that the process's shard gets in `duration`.
fn count_grants_after_failover(simulation: &mut Simulation, duration: u64) -> usize {
    let shard = simulation.process.shard();
    simulation.world.start_fault(Fault::Kill(vec![simulation.home]));
    let epochs = (0..duration / (100 * MILLISECOND)).map(|_| {
        let epoch = simulation.world.oracle.get_grant(shard).unwrap().epoch;
        simulation.world.run_for(100 * MILLISECOND);
        epoch
    });
    BTreeSet::from_iter(epochs).len() - 1
}

/// The ids of one expiry second have 1.6 MB, which take 8 s.
#[test]
fn state_on_a_slow_link_is_loaded_under_one_grant() {
    let mut simulation = build_large_shard(8, 0, 200_000);
    assert_eq!(count_grants_after_failover(&mut simulation, 12 * SECOND), 1);
    assert!(simulation.is_assigned_within(SECOND));
}

/// The same ids are paged, because those of a later second fill the state.
#[test]
fn busy_expiry_second_on_a_slow_link_is_paged_under_one_grant() {
    let mut simulation = build_large_shard(8, 0, 200_000);
    let later_expiry = simulation.world.get_time() + 550 * SECOND;
    let sign_message = |index: u64| simulation.sign_with_expiry(100_000 + index, later_expiry);
    let messages = Vec::from_iter((0..4_096).map(sign_message));
    simulation.world.submit_messages(messages);
    simulation.world.wait_until("the assignments", 10 * SECOND, |world| world.client.is_idle());
    assert_eq!(count_grants_after_failover(&mut simulation, 15 * SECOND), 1);
    assert!(simulation.is_assigned_within(SECOND));
    assert_eq!(simulation.world.get_count("storage_escalations_forwarded"), 0);
}

/// Every scheduler loads at a fifth of the rate that extends the deadline of the first for an escalation.
#[test]
fn escalations_stop_replacing_holders_that_all_have_slow_links() {
    let mut simulation = build_large_shard(16, 0, 200_000);
    simulation.world.start_fault(Fault::Kill(vec![simulation.home]));
    assert!(simulation.is_assigned_within(50 * SECOND));
    assert!(simulation.world.get_count("storage_schedulers_replaced_by_escalation") <= 3);
}
