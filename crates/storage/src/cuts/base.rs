//! The **base** from which an empty node starts (docs/archive.md): a certified cut, and in each lane
//! the first block that the archive lacks. The node stores no later cut until it has the blocks between.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_archive::{Archive, Catalog};
use veract_log_store::{ArchiveDisk, LaneLog, LogBase, SkippedBlocks};
use veract_protocol::{Certificate, Error, LaneHead, LaneId, Result, decode, encode, ensure};
use veract_replication::BaseOffer;

use super::{CutLog, FollowedLane, read_last_cut};
use crate::reader::convert_store_error;

#[derive(BorshSerialize, BorshDeserialize)]
struct Base {
    certificate: Arc<Certificate>,
    /// From the last cut to the block of `certificate`.
    cuts: LogBase,
    /// Indexed by lane. A lane without an archived block has none.
    lanes: Vec<Option<LogBase>>,
}

/// Returns what the leader with `certificate` answers to an empty node.
pub fn offer_base(
    archive: &Archive,
    cuts: &CutLog,
    lanes: &[FollowedLane],
    certificate: Arc<Certificate>,
) -> BaseOffer {
    let (status, catalog) = (archive.get_status(), archive.get_catalog());
    let (cuts_log, logs) =
        (cuts.log().clone(), Vec::from_iter(lanes.iter().map(|lane| lane.log.clone())));
    // Without names, a vote needs the admission state of every lane. Accepted losses need outlines.
    if !cuts.last().is_some_and(|cut| cut.validators.is_named())
        || logs.iter().chain([&cuts_log]).any(|log| !log.list_lost_ranges().is_empty())
        || status.has_inventory && status.file_count == 0
    {
        return BaseOffer::Absent;
    }
    // After a restore, the catalog names files of which no fragment exists.
    if status.spare_fragment_count.is_none_or(|count| count < 0) {
        return BaseOffer::Pending;
    }
    let disk = archive.get_disk();
    BaseOffer::Available(Box::new(move || {
        let base = read_base(&cuts_log, &logs, (&catalog, &disk), certificate);
        let base = base.inspect_err(|error| tracing::debug!(%error, "the base cannot be read yet"));
        Some(encode(&base.ok()?))
    }))
}

/// `catalog` has no record above `certificate`. Blocking.
fn read_base(
    cuts: &LaneLog,
    logs: &[LaneLog],
    (catalog, disk): (&Catalog, &ArchiveDisk),
    certificate: Arc<Certificate>,
) -> Result<Base> {
    let (block, cut) = read_last_cut(cuts, certificate.vote.height)?
        .filter(|(block, _)| block.height() > 1)
        .ok_or_else(|| Error::Unavailable("no cut follows a file of the archive".to_owned()))?;
    let read_lane = |(head, log): (&LaneHead, &LaneLog)| {
        let archived_height = catalog.find_gapless_height(disk, head.lane);
        let archived_height =
            archived_height.map_err(|error| Error::Unavailable(error.to_string()))?;
        let height = head.height.min(archived_height + 1);
        let base = (height > 1).then(|| log.read_base(height..=height, SkippedBlocks::Archived));
        base.transpose().map_err(convert_store_error)
    };
    // Each lane requests its chunks of the archive, also if an earlier one has failed.
    let lanes = Vec::from_iter(cut.heads.iter().zip(logs).map(read_lane));
    let lanes = lanes.into_iter().collect::<Result<_>>()?;
    let cuts = cuts.read_base(block.height()..=certificate.vote.height, SkippedBlocks::Backfilled);
    Ok(Base { certificate, cuts: cuts.map_err(convert_store_error)?, lanes })
}

/// [`CutLog::reload`] comes next. After a crash or an error, each lane without its base is fetched from
/// height 1. Blocking.
pub fn install_base(
    archive: &Archive,
    cuts: &CutLog,
    lanes: &mut [FollowedLane],
    bytes: &[u8],
) -> Result<()> {
    let base: Base = decode(bytes)?;
    let lane_count = base.lanes.len();
    ensure!(
        lane_count <= lanes.len(),
        Unavailable,
        "the registry has fewer than {lane_count} lanes"
    );
    archive.begin_refill().map_err(|error| Error::Unavailable(error.to_string()))?;
    // The log of cuts comes first. No cut that follows it ends below the base of a lane.
    cuts.log().install_base(base.cuts).map_err(convert_store_error)?;
    cuts.log().set_certificate(Arc::unwrap_or_clone(base.certificate));
    for (lane, base) in lanes.iter_mut().zip(base.lanes) {
        if let Some(base) = base.filter(|_| lane.log.get_last_height() == 0) {
            lane.install_base(base)?;
        }
    }
    Ok(())
}

/// Whether this node cannot read the blocks below its base yet, because its catalog has to wait for
/// the earlier cuts. A catalog that waits for an accepted loss does not count.
pub fn lacks_catalog(archive: &Archive, cuts: &CutLog, lanes: &[FollowedLane]) -> bool {
    let catalog = archive.get_catalog();
    let get_height = |lane: LaneId| catalog.get_lane(lane).complete_height;
    lanes.iter().any(|lane| lane.log.get_deleted_height() > get_height(lane.id()))
        && cuts.log().list_lost_ranges().is_empty()
}
