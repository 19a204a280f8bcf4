//! Another owner's market beside a fork bomb, a doubling loop and 1 MiB spam.

use std::path::Path;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde_json::Value;
use veract_client::{Client, ClientError, get_wall_time};
use veract_cluster::{Cluster, Layout};
use veract_config::read_key_file;
use veract_examples::STRESS;
use veract_protocol::limits::MAX_PAYLOAD_BYTES;
use veract_protocol::policy::{OwnerLimits, PolicyAction};
use veract_protocol::{Bytes, Hash, ProcessId, SECOND, SecretKey};

use crate::support::*;

/// Spawns two children with its payload, which is its own module hash.
const FORK_BOMB: &str = r#"(module
  (import "veract" "read_payload" (func $read_payload (param i32)))
  (import "veract" "spawn" (func $spawn (param i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (func (export "veract_handle") (param i32 i32)
    (call $read_payload (i32.const 0))
    (call $spawn (i32.const 0) (i32.const -1) (i32.const 0) (i32.const 32) (i32.const 32))
    (call $spawn (i32.const 0) (i32.const -1) (i32.const 0) (i32.const 32) (i32.const 32))))"#;
/// The spammer's client messages that are in flight at a time.
const SPAM_CONCURRENCY: usize = 4;

struct Scale {
    layout: Layout,
    /// Flags of `bench market`.
    market: &'static str,
    /// Time for the set-up of the market. With it, the runaways start together with the load.
    setup_seconds: Option<u64>,
    max_cascade_bytes: Option<u64>,
}

/// Three owners on one network.
struct Offenders {
    client: Client,
    /// Of the fork bomb, the doubling loop and the spammer.
    keys: [SecretKey; 3],
    bomb_module: Hash,
    doubler: ProcessId,
    /// One process that passes 1 MiB to itself, and one to which a client sends 1 MiB.
    spammers: [ProcessId; 2],
}

impl Offenders {
    async fn create(cluster: &Cluster, max_cascade_bytes: Option<u64>) -> Self {
        let (client, keys) =
            (Client::new(cluster.registry().clone()), [(); 3].map(|()| SecretKey::generate()));
        let administrator = read_key_file(&cluster.directory().administrator_key_file()).unwrap();
        for key in keys.iter().filter(|_| max_cascade_bytes.is_some()) {
            let limits = OwnerLimits { max_cascade_bytes, ..OwnerLimits::default() };
            let action = PolicyAction::SetLimits(key.public_key(), limits);
            client.change_policy(&administrator, action).await.unwrap();
        }
        let bomb_module = client.upload_module(wat::parse_str(FORK_BOMB).unwrap()).await.unwrap();
        let module = client.upload_module(STRESS.bytes).await.unwrap();
        let spawn_stress = async |key| client.spawn(key, module, None, "").await.unwrap();
        let doubler = spawn_stress(&keys[1]).await;
        let spammers = [spawn_stress(&keys[2]).await, spawn_stress(&keys[2]).await];
        Self { client, keys, bomb_module, doubler, spammers }
    }

    /// Starts the runaways, and sends spam until a pause refuses it. Returns that message count.
    async fn run_until_paused(&self) -> usize {
        let Self { client, keys, bomb_module, doubler, spammers: [looper, sink] } = self;
        client.spawn(&keys[0], *bomb_module, None, bomb_module.0.to_vec()).await.unwrap();
        client.send(&keys[1], *doubler, "multiply 60").await.unwrap();
        let route = format!(" {looper}").repeat(MAX_PAYLOAD_BYTES / 49 - 1);
        client.send(&keys[2], *looper, format!("relay 1000000000{route}")).await.unwrap();
        let payload = Bytes::from(vec![b' '; MAX_PAYLOAD_BYTES]);
        let send_spam = async |_| {
            for count in 0.. {
                match client.send(&keys[2], *sink, payload.clone()).await {
                    Err(error) if error.to_string().contains("paused") => return count,
                    Ok(_) | Err(ClientError::OutcomeUnknown { .. }) => {}
                    Err(error) => panic!("{error}"),
                }
            }
            unreachable!()
        };
        join_all((0..SPAM_CONCURRENCY).map(send_spam)).await.into_iter().sum()
    }

    /// Returns the timestamp of the last entry of any process.
    async fn get_last_entry_time(&self) -> u64 {
        self.client.list_processes(1).await.unwrap()[0].1.timestamp
    }

    /// Returns [`Self::get_last_entry_time`] once it has not changed for two seconds.
    async fn wait_for_last_entry(&self) -> u64 {
        let mut last_time = 0;
        loop {
            let time = self.get_last_entry_time().await;
            if std::mem::replace(&mut last_time, time) == time {
                return time;
            }
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
    }

    async fn count_throttled_owners(&self) -> usize {
        let registry = self.client.refresh_registry().await.unwrap();
        registry.policy().owners().filter(|(_, rules)| !rules.runaways.is_empty()).count()
    }
}

/// Runs the market from `start_time`, and returns its p99 in milliseconds.
async fn run_market(path: &Path, scale: &Scale, label: &str, start_time: u64) -> f64 {
    let mut arguments = format!("bench market {} --skip-audit", scale.market);
    arguments.extend(scale.setup_seconds.map(|_| format!(" --start-at {}", start_time / SECOND)));
    let path = path.to_owned();
    let report: Value =
        tokio::task::spawn_blocking(move || run_json(&path, &arguments)).await.unwrap();
    let (latency, worst_p99) = (&report["settlement_ms"], &report["worst_second_p99_ms"]);
    println!(
        "{label}: p50 {} ms, p99 {} ms, worst second's p99 {worst_p99} ms",
        latency["p50"], latency["p99"]
    );
    latency["p99"].as_f64().unwrap()
}

struct Measurement {
    /// The market's p99 alone, from the start of the runaways, and once they are throttled.
    p99_ms: [f64; 3],
    /// From the return of the last pause to the last entry.
    stop_time: Duration,
    restart_time: Duration,
}

async fn measure_runaways(scale: Scale) -> Measurement {
    let cluster = start_cluster(scale.layout);
    let path = &cluster.directory().0;
    let offenders = Offenders::create(&cluster, scale.max_cascade_bytes).await;
    let choose_start = || (get_wall_time() / SECOND + scale.setup_seconds.unwrap_or(0)) * SECOND;
    let normal_p99 = run_market(path, &scale, "alone", choose_start()).await;

    let start_time = choose_start();
    let offend = async {
        tokio::time::sleep(Duration::from_micros(start_time.saturating_sub(get_wall_time()))).await;
        offenders.run_until_paused().await
    };
    let observe = async {
        let initial_p99 =
            run_market(path, &scale, "from the start of the runaways", start_time).await;
        while offenders.count_throttled_owners().await < offenders.keys.len() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        println!("all are throttled within {} s", (get_wall_time() - start_time) / SECOND);
        let throttled_p99 = run_market(path, &scale, "beside throttled ones", choose_start()).await;
        for key in &offenders.keys {
            run_json(path, &format!("pause --owner {} --key administrator.key", key.public_key()));
        }
        ([normal_p99, initial_p99, throttled_p99], get_wall_time())
    };
    let (spam_count, (p99_ms, pause_time)) = tokio::join!(offend, observe);
    let last_entry_time = offenders.wait_for_last_entry().await;
    let stop_time = Duration::from_micros(last_entry_time.saturating_sub(pause_time));
    let stored_mib = cluster.get_disk_usage("storage-0").unwrap() >> 20;
    println!(
        "{spam_count} spam messages; {stored_mib} MiB stored; last entry {stop_time:?} after the pause"
    );

    cluster.kill_all_nodes().unwrap();
    let restart_start = Instant::now();
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    let restart_time = restart_start.elapsed();
    println!("ready {restart_time:?} after a restart");
    let report = run_json(path, "audit");
    println!(
        "audit: {} processes, {} messages held",
        report["process_count"], report["held_count"]
    );
    assert!(report["held_count"].as_u64().unwrap() > 0);
    assert_eq!(offenders.get_last_entry_time().await, last_entry_time);
    Measurement { p99_ms, stop_time, restart_time }
}

#[tokio::test(flavor = "multi_thread")]
async fn market_settles_beside_runaways_which_a_pause_stops_for_good() {
    let market = "--processes 20 --rate 600 --duration 1";
    let max_cascade_bytes = Some(2 << 20);
    let scale = Scale { layout: SMALL_LAYOUT, market, setup_seconds: None, max_cascade_bytes };
    tokio::time::timeout(2 * TEST_TIMEOUT, measure_runaways(scale)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "measures latency, so it needs a quiet machine"]
async fn market_keeps_its_latency_beside_runaways() {
    let market = "--processes 20000 --rate 20000 --duration 20";
    let scale = Scale {
        layout: Layout::default(),
        market,
        setup_seconds: Some(15),
        max_cascade_bytes: None,
    };
    let Measurement { p99_ms: [normal_p99, others @ ..], stop_time, restart_time } =
        measure_runaways(scale).await;
    assert!(others.iter().all(|p99| *p99 <= 2.0 * normal_p99));
    assert!(stop_time <= Duration::from_secs(2) && restart_time <= Duration::from_secs(10));
}
