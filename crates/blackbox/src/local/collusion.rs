//! Members of one committee lie together, and the auditor must convict exactly those.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;
use veract_client::{Client, get_wall_time};
use veract_examples::STRESS;
use veract_protocol::{HashedEntry, MILLISECOND, NodeStatus, SecretKey, Slot};

use super::{FaultInjector, READY_TIMEOUT, wait_until};
use crate::dishonest::Behavior;

/// Three convictions leave a committee and a substitute.
pub const COLLUSION_UNIT_COUNT: usize = 7;
const GROWTH_KIB: u32 = 4_096;
const CONVICTION_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, Serialize)]
pub struct CollusionReport {
    /// Whether exactly the colluders were convicted within 10 s, and the true message got one slot within 10 s more.
    /// Units that only withhold sign nothing false, so none may be convicted.
    pub passed: bool,
    pub colluders: Vec<String>,
    pub convicted_nodes: Vec<String>,
    /// From the start of the collusion to the last conviction of a colluder.
    pub conviction_ms: Option<u64>,
    /// From the start of the collusion to the slot of the true message.
    pub delivery_ms: Option<u64>,
    pub true_slot_count: usize,
    /// The proofs that the network has not accepted, as above its size limit.
    pub unpublished_proof_count: u32,
}

impl FaultInjector {
    /// Spawns a process with `state_kib` of state, and restarts `count` of its members with `behavior`.
    /// Once they are back in it, they
    /// start to lie, and the process gets one message that sends another. No client reads its results.
    pub fn run_collusion(
        &mut self,
        client: &Client,
        behavior: Behavior,
        count: usize,
        state_kib: u32,
    ) -> Result<CollusionReport> {
        let (runtime, key) = (tokio::runtime::Handle::current(), SecretKey::generate());
        let module = runtime.block_on(client.upload_module(STRESS.bytes))?;
        let process = runtime.block_on(client.spawn(&key, module, None, ""))?;
        for _ in 0..state_kib.div_ceil(GROWTH_KIB) {
            runtime.block_on(client.settle(client.sign_message(
                &key,
                process,
                format!("grow {GROWTH_KIB}"),
            )))?;
        }
        let registry = self.cluster.registry().clone();
        let members =
            registry.get_committee(process.shard()).get(..count).context("too many colluders")?;
        let names = members.iter().map(|id| Ok(registry.get_node(*id)?.name.clone()));
        let colluders = names.collect::<Result<Vec<_>>>()?;
        let start_file = self.cluster.directory().0.join("collusion");
        for name in &colluders {
            self.cluster.kill_node(name)?;
            self.start_dishonest_node(name, behavior, Some(&start_file))?;
            let http_url = self.cluster.find_node(name)?.http_url;
            let is_ready = || {
                veract_cluster::fetch_report(&http_url, registry.network_id())
                    .is_ok_and(|report| report.ready)
            };
            wait_until(is_ready, &format!("{name} to start"))?;
        }
        let are_members = || {
            let registry = runtime.block_on(client.refresh_registry());
            registry.is_ok_and(|registry| {
                members.iter().all(|id| registry.get_committee(process.shard()).contains(id))
            })
        };
        wait_until(are_members, "the colluders to rejoin their committee")?;
        self.wait_until_audited(client)?;
        std::fs::write(&start_file, "")?;
        let start_time = Instant::now();
        std::thread::sleep(2 * crate::dishonest::START_POLL_INTERVAL);
        runtime.block_on(client.send(&key, process, "send self echo paid"))?;
        let list_convicted = || {
            let registry = runtime.block_on(client.refresh_registry())?;
            let convicted =
                registry.nodes().iter().filter(|node| node.status == NodeStatus::Convicted);
            anyhow::Ok(Vec::from_iter(convicted.map(|node| node.name.clone())))
        };
        let expected = if behavior == Behavior::WithholdMessages { &[] } else { &colluders[..] };
        let mut conviction_ms = None;
        while conviction_ms.is_none() && start_time.elapsed() < CONVICTION_TIMEOUT {
            std::thread::sleep(POLL_INTERVAL);
            let convicted = list_convicted()?;
            let is_complete = expected.iter().all(|name| convicted.contains(name));
            conviction_ms = is_complete.then(|| start_time.elapsed().as_millis() as u64);
        }
        let count_true_slots = || {
            let entries =
                runtime.block_on(client.read_log(process, 1..=Slot::MAX - 1, false))?.entries;
            let is_true = |entry: &&HashedEntry| {
                entry.message.source() == Some(process) && entry.message.payload() == b"echo paid"
            };
            anyhow::Ok(entries.iter().filter(is_true).count())
        };
        let (mut delivery_ms, deadline) = (None, Instant::now() + CONVICTION_TIMEOUT);
        while delivery_ms.is_none() && Instant::now() < deadline {
            delivery_ms =
                (count_true_slots()? > 0).then(|| start_time.elapsed().as_millis() as u64);
            std::thread::sleep(POLL_INTERVAL);
        }
        // The substitutes sign too.
        self.wait_until_audited(client)?;
        let convicted_nodes = list_convicted()?;
        let true_slot_count = count_true_slots()?;
        let audit = runtime.block_on(veract_health::fetch_assessment(client)).audit;
        let unpublished_proof_count = audit.map_or(0, |audit| audit.unpublished_proof_count);
        let passed = conviction_ms.and(delivery_ms).is_some()
            && convicted_nodes.len() == expected.len()
            && true_slot_count == 1;
        Ok(CollusionReport {
            passed,
            colluders,
            convicted_nodes,
            conviction_ms,
            delivery_ms,
            true_slot_count,
            unpublished_proof_count,
        })
    }

    /// Waits until the auditor has replayed every block so far.
    pub fn wait_until_audited(&self, client: &Client) -> Result<()> {
        let (runtime, time) = (tokio::runtime::Handle::current(), get_wall_time() + MILLISECOND);
        let is_audited = || {
            let audit = runtime.block_on(veract_health::fetch_assessment(client)).audit;
            audit.is_some_and(|audit| audit.audited_time >= time)
        };
        wait_until(is_audited, "the auditor").with_context(|| {
            let log = std::fs::read_to_string(self.cluster.get_auditor_state().log_file)
                .unwrap_or_default();
            format!(
                "its last line within {READY_TIMEOUT:?}: {}",
                log.lines().last().unwrap_or("none")
            )
        })
    }
}
