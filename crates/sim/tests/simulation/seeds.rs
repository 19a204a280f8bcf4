//! Random runs.

use std::thread;

use veract_protocol::SECOND;
use veract_sim::{Counters, Layout, list_unreached_counters, run_pause_scenario, run_scenario};

/// The index of each of [`Layout::list_variants`].
const BASE: usize = 0;
const EXTENDED: usize = 1;

fn build_layout(seed: u64, variant_index: usize) -> Layout {
    Layout::from_seed(seed).list_variants()[variant_index].clone()
}

#[test]
fn random_faults_break_no_promise() {
    run_first_seeds(BASE);
}

#[test]
fn added_faults_and_local_states_break_no_promise() {
    run_first_seeds(EXTENDED);
}

#[test]
fn full_and_hung_disks_of_leaders_and_validators_break_no_promise() {
    let count_hung_disks = |seed| {
        println!("seed {seed}");
        let layout = build_layout(seed, EXTENDED).with_disk_faults();
        let layout = if seed % 2 == 0 { layout.with_validators(3) } else { layout };
        run_scenario(seed, layout).counters.get("fault_hung_disk").copied().unwrap_or(0)
    };
    assert!((0..4).map(count_hung_disks).sum::<u64>() > 0);
}

/// Each of these has ended with a slow network.
#[test]
fn latency_is_normal_after_the_faults_of_earlier_failing_seeds() {
    let build_deleting_layout = |seed| Layout::from_seed(seed).with_deletion(SECOND);
    let cases = [
        (119, build_deleting_layout(119).with_validators(3).list_variants()[EXTENDED].clone()),
        (155, build_deleting_layout(155).list_variants()[BASE].clone()),
        (2_010, Layout::from_seed(2_010).with_three_regions().list_variants()[BASE].clone()),
        (2_068, Layout::from_seed(2_068).with_three_regions().list_variants()[BASE].clone()),
        (20_063, build_layout(20_063, BASE)),
    ];
    thread::scope(|scope| {
        for (seed, layout) in cases {
            scope.spawn(move || {
                assert_eq!(run_scenario(seed, layout).counters["sim_recoveries"], 1)
            });
        }
    });
}

fn run_first_seeds(variant_index: usize) {
    const THREAD_COUNT: u64 = 4;
    thread::scope(|scope| {
        for first_seed in 0..THREAD_COUNT {
            scope.spawn(move || {
                for seed in (first_seed..16).step_by(THREAD_COUNT as usize) {
                    println!("seed {seed}");
                    let counters = run_scenario(seed, build_layout(seed, variant_index)).counters;
                    assert!(
                        counters["sim_client_messages"] >= 1_000 && counters["sim_faults"] >= 10
                    );
                }
            });
        }
    });
}

#[test]
fn seed_reproduces_its_run_on_any_thread_and_after_other_runs() {
    check_reproduction(BASE);
}

#[test]
fn extended_seed_reproduces_its_run() {
    check_reproduction(EXTENDED);
}

fn check_reproduction(variant_index: usize) {
    let run_seed = move |seed| run_scenario(seed, build_layout(seed, variant_index));
    let forward = thread::spawn(move || [100, 101, 102].map(run_seed));
    let mut backward = [102, 101, 100].map(run_seed);
    backward.reverse();
    assert_eq!(forward.join().unwrap(), backward);
    assert_ne!(backward[0].fingerprint, backward[1].fingerprint);
}

#[test]
fn counter_of_a_role_is_unreached_until_it_is_positive() {
    let totals = Counters::from([("compute_revoked_states", 0), ("replication_truncations", 1)]);
    let unreached = list_unreached_counters(&totals);
    assert!(!unreached.contains(&"replication_truncations"));
    for name in [
        "compute_revoked_states",
        "replication_repairs",
        "scheduler_proposals_resent",
        "storage_failover_offers",
    ] {
        assert!(unreached.contains(&name), "{name}");
    }
}

#[test]
fn pauses_and_upgrades_conserve_funds_under_faults() {
    run_pause_seeds(BASE);
}

#[test]
fn pauses_and_upgrades_conserve_funds_under_added_faults() {
    run_pause_seeds(EXTENDED);
}

fn run_pause_seeds(variant_index: usize) {
    let seed_count = std::env::var("VERACT_SEED_COUNT").map_or(4, |count| count.parse().unwrap());
    let run_seed = |seed| {
        println!("seed {seed}");
        run_pause_scenario(seed, build_layout(seed, variant_index))
    };
    assert!((0..seed_count).map(run_seed).sum::<u64>() > 0, "no message was deferred");
}
