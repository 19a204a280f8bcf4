//! Seeded fault schedules. The cluster checks safety throughout; after healing it must progress.
//!
//! `REPLICATION_SEEDS=FIRST..END` selects other seeds.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use veract_log_store::DiskSnapshot;
use veract_protocol::{LaneId, MILLISECOND, SECOND};
use veract_replication::DEFAULT_MAX_FAN_OUT;

use crate::{
    cluster::Cluster,
    membership::{add_node, drain_node, remove_node, wait_for_latest_set},
};

const FAULT_COUNT: usize = 60;
const MAX_NODE_COUNT: usize = 13;

struct FaultInjector {
    cluster: Cluster,
    rollback_tolerance: usize,
    /// The nodes that have not passed their gate since their disk went back.
    rolled_back: BTreeSet<usize>,
    snapshots: BTreeMap<usize, DiskSnapshot>,
    /// Added nodes that never start.
    absent: BTreeSet<usize>,
}

impl FaultInjector {
    fn inject_fault(&mut self) {
        let cluster = &mut self.cluster;
        let node_count = cluster.nodes.len();
        let index = cluster.random.random_range(0..node_count);
        let index =
            cluster.find_leader().filter(|_| cluster.random.random_bool(0.4)).unwrap_or(index);
        match cluster.random.random_range(0..16) {
            0 => cluster.kill_node(index),
            1 => cluster.cut_power(index),
            2 => (0..node_count).for_each(|index| cluster.cut_power(index)),
            3 => {
                cluster.nodes[index].paused_until =
                    cluster.now + cluster.random.random_range(0..2 * SECOND)
            }
            4 => {
                let (left, right): (Vec<_>, Vec<_>) =
                    (0..node_count).partition(|_| cluster.random.random());
                cluster.connect_only(&[&left, &right]);
            }
            5 => cluster
                .blocked_links
                .extend((0..node_count).filter(|_| cluster.random.random()).map(|to| (index, to))),
            6 => {
                cluster.loss_probability = cluster.random.random_range(0.0..0.2);
                cluster.jitter = cluster.random.random_range(0..100 * MILLISECOND);
            }
            7 => drop(self.snapshots.insert(index, cluster.nodes[index].disk.take_snapshot())),
            8..=10 => self.roll_back_disk(index),
            11 if cluster.registry.command_count() < 4 => {
                if cluster.registry.command_count().is_multiple_of(2) {
                    let index = add_node(cluster);
                    cluster.start_node(index);
                } else if cluster
                    .registry
                    .get_replicas(cluster.lane)
                    .contains(&cluster.nodes[index].id)
                {
                    drain_node(cluster, index);
                }
            }
            _ => self.heal_cluster(),
        }
    }

    fn roll_back_disk(&mut self, index: usize) {
        let cluster = &mut self.cluster;
        self.rolled_back.retain(|index| {
            cluster.nodes[*index].process.as_ref().is_none_or(|process| !process.replica.is_ready())
        });
        if self.rolled_back.len() == self.rollback_tolerance && !self.rolled_back.contains(&index) {
            return;
        }
        if self.absent.contains(&index) {
            return;
        }
        self.rolled_back.insert(index);
        cluster.cut_power(index);
        match self.snapshots.get(&index) {
            Some(snapshot) => {
                cluster.nodes[index].disk.restore_snapshot(snapshot);
                cluster.start_node(index);
            }
            None => cluster.restart_with_empty_disk(index),
        }
    }

    fn heal_cluster(&mut self) {
        let cluster = &mut self.cluster;
        cluster.blocked_links.clear();
        (cluster.loss_probability, cluster.jitter) = (0.0, 0);
        for index in 0..cluster.nodes.len() {
            if cluster.nodes[index].process.is_none() && !self.absent.contains(&index) {
                cluster.start_node(index);
            }
        }
    }
}

/// Adds a node that may never start, drains a node, or delays or updates one node's registry.
fn change_membership(injector: &mut FaultInjector) {
    let cluster = &mut injector.cluster;
    let index = cluster.random.random_range(0..cluster.nodes.len());
    let latest = cluster.registry.get_replicas(cluster.lane).to_vec();
    let present_count = (cluster.nodes.iter().enumerate())
        .filter(|(index, node)| latest.contains(&node.id) && !injector.absent.contains(index))
        .count();
    match cluster.random.random_range(0..8) {
        0 | 1 if cluster.nodes.len() < MAX_NODE_COUNT => {
            let index = add_node(cluster);
            match cluster.random.random() {
                true => cluster.start_node(index),
                false => _ = injector.absent.insert(index),
            }
        }
        2..=7 if injector.absent.contains(&index) => remove_node(cluster, index),
        2..=4 if present_count > 2 * injector.rollback_tolerance + 1 => drain_node(cluster, index),
        5 => cluster.nodes[index].stale_registry = Some(cluster.registry.clone()),
        _ => cluster.nodes[index].stale_registry = None,
    }
}

/// `after_fault` runs after each fault.
fn run_seed(
    seed: u64,
    max_fan_out: usize,
    after_fault: fn(&mut FaultInjector),
) -> BTreeMap<&'static str, u64> {
    let (node_count, rollback_tolerance) =
        [(3, 1), (4, 1), (5, 2), (5, 2), (7, 2), (11, 2)][seed as usize % 6];
    let mut cluster = Cluster::new(node_count, LaneId(0), seed);
    cluster.latency = 2 * MILLISECOND;
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.sync_latency = cluster.random.random_range(100..10 * MILLISECOND));
    cluster.nodes.iter_mut().for_each(|node| node.max_fan_out = max_fan_out);
    let mut injector = FaultInjector {
        cluster,
        rollback_tolerance,
        rolled_back: BTreeSet::new(),
        snapshots: BTreeMap::new(),
        absent: BTreeSet::new(),
    };
    injector.heal_cluster();
    for _ in 0..FAULT_COUNT {
        let cluster = &mut injector.cluster;
        let max_duration = if cluster.random.random() { SECOND } else { 20 * MILLISECOND };
        let duration = cluster.random.random_range(0..max_duration);
        cluster.submit_blocks(6);
        cluster.run_for(duration);
        cluster.run_maintenance();
        injector.inject_fault();
        after_fault(&mut injector);
    }
    injector.heal_cluster();
    let mut cluster = injector.cluster;
    cluster.nodes.iter_mut().for_each(|node| node.stale_registry = None);
    injector.absent.iter().for_each(|index| remove_node(&mut cluster, *index));
    wait_for_latest_set(&mut cluster, 10 * SECOND);
    cluster.commit_blocks(5);
    cluster.wait_until_converged(10 * SECOND);
    assert_eq!(cluster.get_count("malformed_messages"), 0);
    assert_eq!(cluster.halt_reasons, [""; 0]);
    let log = &cluster.get_process(cluster.find_leader().unwrap()).log;
    for (height, root) in &cluster.certified_roots {
        assert_eq!(log.get_root(*height), Ok(*root));
    }
    cluster.counters
}

#[test]
fn certified_blocks_survive_random_faults() {
    run_seeds(DEFAULT_MAX_FAN_OUT, |_| {});
}

#[test]
fn certified_blocks_survive_random_faults_with_relays() {
    assert!(run_seeds(2, |_| {}).contains_key("replication_relayed_appends"));
}

#[test]
fn certified_blocks_survive_random_faults_with_cancelled_changes_and_stale_registries() {
    run_seeds(DEFAULT_MAX_FAN_OUT, change_membership);
}

/// Returns the sums of the counters.
fn run_seeds(
    max_fan_out: usize,
    after_fault: fn(&mut FaultInjector),
) -> BTreeMap<&'static str, u64> {
    let seeds = std::env::var("REPLICATION_SEEDS").unwrap_or_else(|_| "0..36".to_owned());
    let (first, end) = seeds.split_once("..").expect("REPLICATION_SEEDS has the form FIRST..END");
    let mut totals = BTreeMap::<_, u64>::new();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let counters = std::panic::catch_unwind(|| run_seed(seed, max_fan_out, after_fault))
            .unwrap_or_else(|_| panic!("seed {seed} failed"));
        counters.into_iter().for_each(|(name, count)| *totals.entry(name).or_default() += count);
    }
    println!("{totals:#?}");
    for name in [
        "retractions",
        "truncations",
        "refill_reads",
        "membership_changes",
        "superseded_incarnations",
        "leader_transfers",
    ] {
        assert!(
            totals.contains_key(format!("replication_{name}").as_str()),
            "no seed reached {name}"
        );
    }
    totals
}
