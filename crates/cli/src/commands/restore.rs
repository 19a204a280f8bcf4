//! `veract restore`, and the data loss override that a restored tier needs.
//!
//! A restored node lacks later blocks, and a tier of them would bind slots again. So its restart
//! gates know that it was restored, and wait until its peers can refill it or an operator accepts
//! the loss.

mod ownership;
mod registry;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::anyhow;
use veract_config::{BackupRecord, NodeConfig, format_lane, read_key_file, read_registry};
use veract_log_store::{RESTORE_MARKER_NAME, ReadOnlyDisk, StoreImage, copy_lanes, copy_store};
use veract_protocol::{LaneId, NodeRole, PublicKey, RecoveryEpoch, Registry};
use veract_storage::{AmbiguousOrphan, Prefix};

use self::ownership::transfer_ownership;
use self::registry::LatestRegistry;
use super::backup::{
    LostHeights, create_client, describe_copy_error, list_all_lanes, list_node_lanes,
    lock_empty_directories, open_backup,
};
use super::block_on;
use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;

pub(super) const LOSS_DESCRIPTION: &str = "Later messages that no other storage node holds are lost, although \
    their senders hold assignments, and their slots are bound to other messages.";

const EXAMPLES: &str = "Examples:
  veract restore /backups/monday --config nodes/storage-0/node.toml
  veract restore /backups/monday/storage-* --config nodes/storage-0/node.toml";

/// Fill the empty data directory of a stopped storage node from backups
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Directories that `veract backup` wrote. Together they must hold every lane.
    /// Checkpoints come from this node's own backup, or else from the first
    #[arg(required = true, value_name = "BACKUP")]
    backups: Vec<PathBuf>,
    /// The storage node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Restore each lane that no backup holds from a former replica's copy or as empty, and leave out
    /// the blocks that depend on the rest of it
    #[arg(long)]
    allow_incomplete: bool,
    /// What to do with an old delivery whose source slot is not found. Give every node the same
    /// value [default: refuse, and name the delivery]
    #[arg(long, value_name = "ACTION")]
    orphans: Option<OrphanAction>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum OrphanAction {
    /// The network has run with it since an earlier loss
    Keep,
    /// The backup of its source lane is too old, so leave out the blocks from that delivery on
    Exclude,
}

struct Backup {
    directory: PathBuf,
    record: BackupRecord,
    node_key: Option<PublicKey>,
    image: StoreImage,
}

impl Backup {
    /// A node that has lost its disk lists its lanes without any block.
    fn has_lane(&self, lane: LaneId, registry: &Registry) -> bool {
        let committing_lane = registry.parameters().get_committing_lane(lane);
        let has_blocks = |lane| self.record.get_height(lane) > Some(0);
        self.record.get_height(lane).is_some() && (has_blocks(lane) || has_blocks(committing_lane))
    }
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let config = NodeConfig::read(&arguments.config)?;
    let known = read_registry(&config.network_file)?;
    let network_id = known.network_id();
    let key = read_key_file(&config.key_file)?.public_key();
    let backups = open_backups(&arguments.backups, &known, &key)?;
    // The host's files may precede an addition of lanes, or the backups may.
    let stored = read_stored_registry(&backups, &known)?;
    let all_lanes = list_all_lanes(&stored);
    let known = if known.parameters().has_lanes_of(stored.parameters()) { known } else { stored };
    // The data of release 0.1 has no log of cuts.
    let is_missing = |lane: &&LaneId| {
        **lane != LaneId::CUTS && !backups.iter().any(|backup| backup.has_lane(**lane, &known))
    };
    let missing_lanes = Vec::from_iter(all_lanes.iter().filter(is_missing).copied());
    let mut copies = Vec::new();
    for Backup { record, image, node_key, .. } in &backups {
        let stored_heights = image.list_heights();
        let is_fallback = |lane: &LaneId| {
            arguments.allow_incomplete
                && missing_lanes.contains(lane)
                && stored_heights.contains_key(lane)
                && image.store().open_lane(*lane).get_damaged_ranges().is_empty()
        };
        let is_usable = |lane: &&LaneId| record.get_height(**lane).is_some() || is_fallback(lane);
        copies.extend(all_lanes.iter().filter(is_usable).map(|lane| (image, *lane, *node_key)));
    }
    let mut prefix = Prefix::select(&copies, &known).or_check_failed()?;
    let latest = LatestRegistry::find(&config, &backups, &prefix)?;
    let node = latest.registry.find_node_by_key(&key);
    if let Some(node) = node.filter(|node| node.role != NodeRole::Storage) {
        return Err(Failure::invalid_input(anyhow!("{} is not a storage node", node.name)));
    }
    let own_lanes = list_node_lanes(&latest.registry, &key).unwrap_or(all_lanes.clone());
    let mut heights = BTreeMap::new();
    if missing_lanes.is_empty() || arguments.allow_incomplete {
        let excludes_ambiguous = arguments.orphans == Some(OrphanAction::Exclude);
        let orphans = prefix.exclude_orphaned_deliveries(excludes_ambiguous).or_check_failed()?;
        if arguments.orphans.is_none() && !orphans.is_empty() {
            return Err(describe_orphans(&orphans, &prefix));
        }
        let added_lanes = latest.registry.parameters().lanes().filter(|id| !all_lanes.contains(id));
        heights.extend(missing_lanes.iter().copied().chain(added_lanes).map(|lane| (lane, 0)));
    } else {
        check_missing_lanes(&missing_lanes, &own_lanes, &latest.registry)?;
    }
    let unreplayable_lanes = prefix.list_unreplayable_lanes().or_check_failed()?;
    if !unreplayable_lanes.is_empty() && !arguments.allow_incomplete {
        return Err(Failure::check_failed(anyhow!(
            "lanes {} have lost segments, and would end before the snapshots that they need, or \
             lack them. Add later backups of the other lanes, or use earlier ones of these. The latest \
             copy of each must be from one of its validators. With --allow-incomplete, only the \
             other lanes will start",
            format_lanes(&unreplayable_lanes)
        )));
    }
    if !arguments.allow_incomplete {
        check_lost_blocks(&backups, &prefix)?;
    }
    heights.extend(prefix.lanes.iter().map(|(lane, selected)| (*lane, selected.height)));
    heights.retain(|lane, _| arguments.allow_incomplete || !missing_lanes.contains(lane));

    fill_directory(&config, &backups, &prefix, &own_lanes)?;
    let registry_note = latest.install(&config)?;
    let created_at = backups.iter().map(|backup| backup.record.created_at).min().unwrap_or(0);
    let record = BackupRecord::new(network_id, created_at, heights);
    record.write(&config.data_directory)?;
    transfer_ownership(&config, &config.data_directory.join(RESTORE_MARKER_NAME))?;

    let excluded_count = prefix.count_excluded_blocks();
    let mut result = serde_json::json!(record);
    result["excluded_block_count"] = excluded_count.into();
    let lanes = prefix.lanes.iter().filter(|(lane, _)| own_lanes.contains(lane));
    let lost_heights = LostHeights::from_logs(
        lanes.map(|(lane, selected)| (*lane, selected.log.clone(), selected.height)),
    );
    result["lost_heights"] = serde_json::json!(lost_heights);
    options.output.print_result(&result, || {
        let exclusion_note = match excluded_count {
            0 => String::new(),
            _ => format!(" {excluded_count} later blocks depend on missing ones, and stay only in the backups."),
        };
        format!(
            "Restored {record}.{exclusion_note}{registry_note}{lost_heights}\nStart the node. It loses nothing if enough \
             other storage nodes are ready to refill it, and otherwise waits for them.\n{}",
            describe_data_loss_override(&arguments.config)
        )
    });
    Ok(())
}

/// Opens each of `directories` once. The largest backup of the node with `key` comes first.
fn open_backups(
    directories: &[PathBuf],
    registry: &Registry,
    key: &PublicKey,
) -> CommandResult<Vec<Backup>> {
    let mut seen = BTreeSet::new();
    let is_new = |path: &&PathBuf| seen.insert(path.canonicalize().unwrap_or(path.to_path_buf()));
    let open = |directory: &PathBuf| {
        let (record, image) = open_backup(directory, registry.network_id())?;
        let node_key = BackupRecord::read_node_key(directory)?;
        Ok(Backup { directory: directory.clone(), record, node_key, image })
    };
    let mut backups =
        directories.iter().filter(is_new).map(open).collect::<CommandResult<Vec<_>>>()?;
    backups.sort_by_key(|Backup { node_key, record, .. }| {
        Reverse((*node_key == Some(*key)).then(|| record.heights.values().sum::<u64>()))
    });
    Ok(backups)
}

/// Returns the registry at the end of the latest control lane in `backups`.
fn read_stored_registry(backups: &[Backup], known: &Registry) -> CommandResult<Registry> {
    let holders = backups.iter().filter(|backup| backup.has_lane(LaneId::CONTROL, known));
    let copies = holders.map(|backup| (&backup.image, LaneId::CONTROL, backup.node_key));
    match &Vec::from_iter(copies)[..] {
        [] => Ok(known.clone()),
        copies => Ok(Prefix::select(copies, known).or_check_failed()?.registry),
    }
}

fn describe_orphans(orphans: &[AmbiguousOrphan], prefix: &Prefix) -> Failure {
    let describe_orphan = |AmbiguousOrphan { lane, height, time, source, source_slot }: &_| {
        let (last_height, source_lane) =
            (prefix.lanes[lane].height, prefix.registry.get_lane(source.shard()));
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(*time));
        match source_slot {
            Some(slot) => format!(
                "block {height} of {last_height} in lane {lane}, of {time}, has a delivery from slot \
                 {slot} of process {source}, which is not found in lane {source_lane}"
            ),
            None => format!(
                "block {height} of {last_height} in lane {lane} begins an accepted loss that lasts \
                 until {time}, and may hold deliveries of process {source} or others from after the \
                 end of lane {source_lane}"
            ),
        }
    };
    Failure::check_failed(anyhow!(
        "{}. Add later backups of the source lanes if you have any. If the network went on after a \
         loss at that time, pass `--orphans keep`; each orphan then suppresses one later message of its source. Otherwise pass `--orphans exclude`, which leaves \
         out that block and all that follow from it. Give every node the same option",
        Vec::from_iter(orphans.iter().map(describe_orphan)).join("; ")
    ))
}

/// Fails if the selected copy of a lane has lost a block that another backup holds.
fn check_lost_blocks(backups: &[Backup], prefix: &Prefix) -> CommandResult {
    for (lane, selected) in &prefix.lanes {
        for backup in backups.iter().filter(|backup| backup.record.get_height(*lane).is_some()) {
            let other = backup.image.store().open_lane(*lane);
            if let Some(height) = selected.log.find_recoverable_height(&other, selected.height) {
                return Err(Failure::check_failed(anyhow!(
                    "the latest copy of lane {} has lost block {height}, which the backup {} holds. \
                     Run `veract backup --base` with that backup if it has the whole segment, or \
                     leave out the later one. --allow-incomplete restores without such blocks",
                    format_lane(*lane),
                    backup.directory.display()
                )));
            }
        }
    }
    Ok(())
}

/// Allows backups without `missing_lanes` only if those are other nodes' lanes, and have leaders.
fn check_missing_lanes(
    missing_lanes: &[LaneId],
    own_lanes: &[LaneId],
    registry: &Registry,
) -> CommandResult {
    let is_served = !missing_lanes.iter().any(|lane| own_lanes.contains(lane))
        && block_on(async {
            let client = create_client(registry.clone());
            let statuses = missing_lanes.iter().map(|lane| client.get_lane_status(*lane));
            Ok(futures::future::try_join_all(statuses).await.is_ok())
        })?;
    match is_served {
        true => Ok(()),
        false => Err(Failure::invalid_input(anyhow!(
            "no backup holds lanes {}. Pass the backups of all storage nodes, so that the lanes end \
             consistently. If no copy of those lanes exists, add --allow-incomplete",
            format_lanes(missing_lanes)
        ))),
    }
}

/// Copies `own_lanes` of `prefix` to the empty directories of `config`.
fn fill_directory(
    config: &NodeConfig,
    backups: &[Backup],
    prefix: &Prefix,
    own_lanes: &[LaneId],
) -> CommandResult {
    let (first, directory) = (&backups[0], &config.data_directory);
    let destination = Arc::new(lock_empty_directories(directory, &config.added_volumes)?);
    let is_whole = backups.len() == 1
        && prefix.count_excluded_blocks() == 0
        && first.image.list_heights().keys().all(|lane| prefix.lanes.contains_key(lane));
    // An unchanged copy keeps its format, so the release that wrote it can still open it.
    let summary = if is_whole {
        let source = ReadOnlyDisk::open(&first.directory, &[]).or_invalid_input()?;
        copy_store(Arc::new(source), destination, first.record.network_id)
    } else {
        let lanes = prefix.lanes.iter().filter(|(lane, _)| own_lanes.contains(lane));
        let lanes = lanes.map(|(lane, selected)| (selected.image, *lane, selected.height));
        copy_lanes(&Vec::from_iter(lanes), &first.image, destination)
    };
    let source = if backups.len() == 1 { &first.directory } else { Path::new("the backups") };
    summary.map(drop).map_err(|error| describe_copy_error(error, source, directory))
}

pub(super) fn format_lanes(lanes: &[LaneId]) -> String {
    Vec::from_iter(lanes.iter().copied().map(format_lane)).join(", ")
}

/// Records the operator's data loss override for the node of `config`, which was restored from `record`.
pub(super) fn accept_restore(
    config: &NodeConfig,
    record: &BackupRecord,
    known_epoch: RecoveryEpoch,
    is_confirmed: bool,
) -> CommandResult {
    if !is_confirmed {
        return Err(Failure::invalid_input(anyhow!(
            "this node was restored from a backup with {record}. {LOSS_DESCRIPTION} To accept that, \
             repeat this command with --yes."
        )));
    }
    Ok(BackupRecord::write_data_loss_override(&config.data_directory, known_epoch)?)
}

fn describe_data_loss_override(config_file: &Path) -> String {
    format!(
        "To continue without them, run `veract network accept-data-loss --config {} --yes`. {LOSS_DESCRIPTION}",
        config_file.display()
    )
}
