//! Reports committee members that send heartbeats but make no progress.

use std::collections::BTreeMap;

use veract_packets::Packet;
use veract_protocol::{Height, LaneId, NodeId, RegistryVersion, Result, SECOND, ShardId};
use veract_state_machine::{Address, Instant};

use super::{format::CursorReader, recovery::fetch_cursors};
use crate::{join_queue::fetch_shards, storage, tasks::Io};

/// Time that a member has to log a cursor that covers an entry.
const PROGRESS_TIMEOUT: u64 = 20 * SECOND;
/// Shorter than the time for which the control lane's leader keeps a report.
const REPORT_INTERVAL: u64 = 3 * SECOND;

/// The height of each shard's last entry, as of `registry_version`.
struct Sample {
    registry_version: RegistryVersion,
    entry_heights: BTreeMap<ShardId, Height>,
}

/// The monitor between two checks.
#[derive(Default)]
pub struct PeerMonitor {
    sample: Option<Sample>,
    pub next_check: Instant,
    /// The cursors that each peer has logged so far.
    readers: BTreeMap<NodeId, CursorReader>,
}

impl PeerMonitor {
    /// Reports the peers that are behind the last sample. If there are none, `entry_heights` become
    /// the next sample. The monitor then emits itself as an event.
    pub async fn check_peers(mut self, io: Io, entry_heights: BTreeMap<ShardId, Height>) {
        let registry_version = io.registry().version();
        let delay = match self.report_lagging_peers(&io).await {
            Ok(0) => {
                self.sample = Some(Sample { registry_version, entry_heights });
                PROGRESS_TIMEOUT
            }
            _ => REPORT_INTERVAL,
        };
        self.next_check = io.now() + delay;
        io.emit_event(self);
    }

    /// Returns the number of reports sent.
    async fn report_lagging_peers(&mut self, io: &Io) -> Result<usize> {
        let expectations = self.list_expectations(io);
        self.readers.retain(|unit, _| expectations.contains_key(unit));
        let mut reports = Vec::new();
        for (unit, expected) in expectations {
            let list_lagging_shards = |reader: &CursorReader| -> Vec<_> {
                let is_lagging = |(shard, height): &&(ShardId, Height)| {
                    reader.shards.get(shard).is_none_or(|cursor| cursor.height < *height)
                };
                expected.iter().filter(is_lagging).map(|(shard, _)| *shard).collect()
            };
            let mut reader = self.readers.remove(&unit).unwrap_or_default();
            if !list_lagging_shards(&reader).is_empty() {
                reader = fetch_cursors(io, unit, reader).await?;
                reader.discard_pending_work_items();
            }
            let mut lagging = list_lagging_shards(&reader);
            // Trusting this costs nothing: a dishonest member can log cursors without attesting.
            if !lagging.is_empty()
                && unit != io.identity.node_id
                && let Ok(shards) = fetch_shards(io, unit, storage::REQUEST_TIMEOUT).await
            {
                lagging.retain(|shard| !shards.deferred.contains(shard));
            }
            reports.extend(lagging.into_iter().map(|shard| (shard, unit)));
            self.readers.insert(unit, reader);
        }
        // If this unit's own cursor is missing too, the lane or the replica is at fault.
        if !reports.is_empty() && reports.iter().all(|(_, unit)| *unit != io.identity.node_id) {
            send_reports(io, &reports).await?;
            return Ok(reports.len());
        }
        Ok(0)
    }

    /// Returns the heights that each member must have logged, in the committees that are unchanged
    /// since the sample.
    fn list_expectations(&self, io: &Io) -> BTreeMap<NodeId, Vec<(ShardId, Height)>> {
        let (registry, mut expectations) = (io.registry(), BTreeMap::<_, Vec<_>>::new());
        let Some(sample) = &self.sample else { return expectations };
        for (shard, height) in &sample.entry_heights {
            let committee = registry.get_committees(*shard).last();
            let unchanged =
                committee.filter(|committee| committee.version <= sample.registry_version);
            for member in unchanged.iter().flat_map(|committee| &committee.members) {
                expectations.entry(*member).or_default().push((*shard, *height));
            }
        }
        expectations
    }
}

async fn send_reports(io: &Io, reports: &[(ShardId, NodeId)]) -> Result<()> {
    let Some(leader) = storage::find_lane_leader(io, LaneId::CONTROL).await? else { return Ok(()) };
    for &(shard, unit) in reports {
        tracing::warn!(%shard, %unit, "committee member makes no progress");
        io.send_packet(
            Address::for_node(leader, LaneId::CONTROL),
            Packet::ReportPeer { shard, unit },
        );
    }
    io.count("compute_peer_reports", reports.len() as u64);
    Ok(())
}
