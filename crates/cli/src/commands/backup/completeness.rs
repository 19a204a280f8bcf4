//! Checks that a node holds all that the network had certified in its lanes when a backup began.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use futures::future::join_all;
use veract_client::Client;
use veract_cluster::fetch_local_report;
use veract_config::{BackupRecord, NodeConfig, format_lane, read_key_file};
use veract_log_store::{DAMAGE_MARKER_NAME, Disk, StoreImage};
use veract_protocol::{HashedBlock, Height, LaneId, NodeStatus, Record, Registry, Term};
use veract_storage::{LanePrefix, Prefix};

use super::former_lanes::list_unreplicated_lanes;
use super::node_files::ignore_permanent_error;
use super::{create_client, list_all_lanes, open_image};
use crate::commands::block_on;
use crate::failure::{Classify, CommandResult, Failure, FailureKind};

/// A running node gets this long to catch up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Requirements {
    registry: Registry,
    /// The lanes that the node replicates.
    lanes: Vec<LaneId>,
    pub unreplicated_lanes: Vec<LaneId>,
    /// The certified height of each of `lanes` whose leader has answered.
    heights: BTreeMap<LaneId, Height>,
}

impl Requirements {
    /// Asks the network for its heights, and waits until the node of `config` has them on `disk`.
    pub fn wait_until_met(
        config: &NodeConfig,
        disk: &Arc<dyn Disk>,
        registry: &Registry,
    ) -> CommandResult<Self> {
        let (requirements, network_id) =
            (Self::fetch(config, disk, registry)?, registry.network_id());
        let start_time = Instant::now();
        loop {
            let report = fetch_local_report(config, network_id).ok();
            let result = match report.as_ref().and_then(|report| report.get_lane_unready_reason()) {
                Some(reason) => Err(describe_shortfall(format!("the node is not ready: {reason}"))),
                None => requirements.check_markers(config).and_then(|()| {
                    let positions = veract_node::read_log_positions(network_id, &config.key_file);
                    let positions = ignore_permanent_error(positions)?.unwrap_or_default();
                    let image = open_image(disk.clone(), &config.data_directory, network_id)?;
                    requirements.check_image(&image).map_err(|failure| {
                        match image.has_later_deletion() {
                            Ok(true) => describe_shortfall(
                                "the node deletes the segments that are being checked".to_owned(),
                            ),
                            _ => failure,
                        }
                    })?;
                    requirements.check_positions(&image, &positions)
                }),
            };
            match result {
                Err(Failure { kind: FailureKind::Unavailable, .. })
                    if report.is_some() && start_time.elapsed() < CATCH_UP_TIMEOUT => {}
                result => return result.map(|()| requirements),
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Whether the network has answered for every lane. The data lanes' heights imply the cuts'.
    pub fn is_confirmed(&self) -> bool {
        self.lanes.iter().all(|lane| *lane == LaneId::CUTS || self.heights.contains_key(lane))
    }

    pub fn check_image(&self, image: &StoreImage) -> CommandResult {
        let copies = Vec::from_iter(self.lanes.iter().map(|lane| (image, *lane, None)));
        let prefix = Prefix::select(&copies, &self.registry).or_check_failed()?;
        block_on(async {
            let client = create_client(self.registry.clone());
            for (&lane, selected) in &prefix.lanes {
                match self.heights.get(&lane) {
                    Some(&certified_height) => {
                        let height = prefix.get_effective_height(lane).or_check_failed()?;
                        compare_blocks(&client, lane, selected, height, certified_height).await?
                    }
                    None if self.is_confirmed() => {}
                    None => self.check_unconfirmed_lane(&prefix, lane)?,
                }
            }
            Ok(())
        })
    }

    fn fetch(
        config: &NodeConfig,
        disk: &Arc<dyn Disk>,
        registry: &Registry,
    ) -> CommandResult<Self> {
        let key = read_key_file(&config.key_file).map(|key| key.public_key());
        block_on(async {
            let client = create_client(registry.clone());
            let lanes = list_all_lanes(registry).into_iter().filter(|lane| *lane != LaneId::CUTS);
            let fetch_height =
                async |lane| Some((lane, client.get_lane_status(lane).await.ok()?.height));
            let (_, heights) =
                tokio::join!(client.refresh_registry(), join_all(lanes.map(fetch_height)));
            let registry = Registry::clone(&client.registry());
            // Under full replication the backup's user needs no access to the key.
            let key = if registry.parameters().has_cuts() {
                ignore_permanent_error(key)?
            } else {
                Some(key?)
            };
            let node = key.and_then(|key| registry.find_node_by_key(&key));
            if let Some(node) = node.filter(|node| node.status >= NodeStatus::Draining) {
                let cause = format!("{} is drained or removed, and gets no new blocks", node.name);
                return Err(describe_shortfall(cause));
            }
            // A lane may have left the node while that was down.
            let may_have_left = |lane: &LaneId| {
                let (sets, latest) =
                    (registry.get_replica_sets(*lane), registry.get_replicas(*lane));
                node.is_some_and(|node| {
                    !latest.contains(&node.id) && sets.iter().any(|set| set.contains(&node.id))
                })
            };
            let fetch_membership =
                async |lane| Some((lane, client.get_certified_membership(lane).await.ok()??));
            let moved_lanes = heights.iter().flatten().map(|(lane, _)| *lane).filter(may_have_left);
            let memberships = join_all(moved_lanes.map(fetch_membership)).await;
            let memberships = BTreeMap::from_iter(memberships.into_iter().flatten());
            let get_membership = |lane| memberships.get(&lane).copied();
            let unreplicated_lanes =
                list_unreplicated_lanes(config, disk, &registry, get_membership)?;
            let mut lanes = list_all_lanes(&registry);
            lanes.retain(|lane| !unreplicated_lanes.contains(lane));
            let heights = heights.into_iter().flatten().filter(|(lane, _)| lanes.contains(lane));
            Ok(Self { heights: heights.collect(), lanes, unreplicated_lanes, registry })
        })
    }

    /// Without the network, refuses a disk that knows that it lacks blocks.
    fn check_markers(&self, config: &NodeConfig) -> CommandResult {
        let is_old = BackupRecord::find(&config.data_directory)?.is_some()
            || config.data_directory.join(DAMAGE_MARKER_NAME).try_exists().or_unavailable()?;
        match is_old && !self.is_confirmed() {
            true => Err(describe_shortfall(
                "the node was restored or has lost records, and has not caught up since".to_owned(),
            )),
            false => Ok(()),
        }
    }

    /// Without the network, refuses a log that ends before the position which its node has saved.
    fn check_positions(
        &self,
        image: &StoreImage,
        positions: &BTreeMap<LaneId, (Term, Height)>,
    ) -> CommandResult {
        let shortened = positions.iter().find(|(lane, position)| {
            self.lanes.contains(lane)
                && veract_node::is_log_behind(&image.store().open_lane(**lane), **position)
        });
        match shortened.filter(|_| !self.is_confirmed()) {
            Some((lane, (_, height))) => Err(describe_shortfall(format!(
                "the data directory lacks block {height} of lane {}, which the node has stored",
                format_lane(*lane)
            ))),
            None => Ok(()),
        }
    }

    /// Without the leader of `lane`, refuses a log that has never caught up or is inconsistent.
    fn check_unconfirmed_lane(&self, prefix: &Prefix, lane: LaneId) -> CommandResult {
        let LanePrefix { log, height, .. } = &prefix.lanes[&lane];
        let has_certificate = |lane| prefix.lanes[&lane].log.get_certificate().is_some();
        let committing_lane = self.registry.parameters().get_committing_lane(lane);
        // Release 0.1 certified each lane. The certificate of a first block may not be durable yet.
        let has_caught_up = lane == LaneId::CUTS
            || log.get_last_height() == 1
            || has_certificate(lane)
            || has_certificate(committing_lane);
        let name = format_lane(lane);
        if !has_caught_up {
            return Err(describe_shortfall(format!("the node has not caught up in lane {name}")));
        }
        if *height < log.get_committed_height() {
            return Err(describe_shortfall(format!(
                "block {} of lane {name} needs blocks of other lanes that the node lacks",
                height + 1
            )));
        }
        Ok(())
    }
}

/// Checks that the first `height` blocks of `selected` have every message and registry record of the
/// network's first `certified_height`.
async fn compare_blocks(
    client: &Client,
    lane: LaneId,
    selected: &LanePrefix<'_>,
    height: Height,
    certified_height: Height,
) -> CommandResult {
    let committed_height = selected.log.get_committed_height().min(height);
    let mut next_height = committed_height.min(certified_height).max(1);
    while next_height <= certified_height {
        let blocks = client.read_blocks(lane, next_height..=certified_height).await?;
        let is_required = |block: &&HashedBlock| {
            block.height() <= committed_height
                || block.entries().next().is_some()
                || block.records.iter().any(|record| matches!(record, Record::Registry(_)))
        };
        let is_missing = |block: &&HashedBlock| {
            block.height() > height
                || selected.log.read_block_hash(block.height()) != Ok(block.hash())
        };
        if blocks.is_empty() {
            return Err(Failure::unavailable(anyhow!(
                "the storage nodes asked did not return block {next_height} of lane {}, so the \
                 backup cannot be checked. Repeat the command",
                format_lane(lane)
            )));
        }
        if let Some(block) = blocks.iter().filter(is_required).find(is_missing) {
            let missing_height = block.height();
            return Err(describe_shortfall(format!(
                "the node lacks block {missing_height} of lane {}, which the network has certified up \
                 to height {certified_height}",
                format_lane(lane)
            )));
        }
        next_height += blocks.len() as Height;
    }
    Ok(())
}

fn describe_shortfall(cause: String) -> Failure {
    Failure::unavailable(anyhow!(
        "{cause}. Back up a ready node, or pass --allow-incomplete to copy what this one has"
    ))
}
