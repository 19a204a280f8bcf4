//! The earlier descriptors of a long manifest. They never change, so a seal does not write them again.

use veract_protocol::LaneId;

use super::manifest::{SegmentDescriptor, get_lane_path};
use crate::error::{Result, StoreError};
use crate::files::{Files, Format};

const MANIFEST_PAGE_FORMAT: Format = Format { magic: *b"VRCT-MPG", version: 1 };
pub(super) const DESCRIPTORS_PER_PAGE: usize = 256;

/// A page is stored twice, like its manifest.
fn get_copy_names(lane: LaneId, number: usize) -> [String; 2] {
    ["page", "page-copy"]
        .map(|suffix| get_lane_path(lane, &format!("manifest-pages/{number:08}.{suffix}")))
}

pub(super) fn write_page(
    files: &Files,
    lane: LaneId,
    number: usize,
    page: &[SegmentDescriptor],
) -> Result<()> {
    get_copy_names(lane, number)
        .iter()
        .try_for_each(|name| files.write_value(name, MANIFEST_PAGE_FORMAT, page))
}

/// Returns the descriptors of the first `page_count` pages, or `None` if one has no intact copy.
pub(super) fn read_pages(
    files: &Files,
    lane: LaneId,
    page_count: usize,
) -> Result<Option<Vec<SegmentDescriptor>>> {
    let mut descriptors = Vec::new();
    for number in 0..page_count {
        let pages = get_copy_names(lane, number)
            .into_iter()
            .map(|name| files.read_value::<Vec<SegmentDescriptor>>(&name, MANIFEST_PAGE_FORMAT));
        let Some(page) = pages.filter_map(Result::transpose).next() else {
            files.damage_counter.record_damage();
            return Ok(None);
        };
        descriptors.extend(page?);
    }
    Ok(Some(descriptors))
}

/// Rewrites the copies of a page if one is unreadable or differs from `page`.
pub(super) fn scrub_page(
    files: &Files,
    lane: LaneId,
    number: usize,
    page: &[SegmentDescriptor],
) -> Result<()> {
    for name in get_copy_names(lane, number) {
        match files.bypass_cache().read_value::<Vec<SegmentDescriptor>>(&name, MANIFEST_PAGE_FORMAT)
        {
            Ok(Some(copy)) if copy == page => {}
            Ok(_) | Err(StoreError::Io { .. }) => {
                files.damage_counter.record_damage();
                return write_page(files, lane, number, page);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
