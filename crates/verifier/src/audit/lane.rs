//! The checks on a lane's blocks: certificates, signatures and the admission rules.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    thread::Scope,
};

use veract_protocol::{
    self as protocol, Block, Hash, HashedBlock, Height, LaneId, Record, Registry, SignatureBatch,
    admission::{LaneState, check_proposal},
    ensure,
    merkle::hash_node,
};

use super::{
    Promise, Violation,
    gaps::{LostBlocks, is_not_found},
};
use crate::{
    Error, Result, Verifier,
    parallel::{Pages, stream_pages},
};

/// The encoded size of the blocks in one round.
const ROUND_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BlockChecks {
    Certificate,
    /// Also the signatures in its records.
    Signatures,
}

/// A block that has passed its [`BlockChecks`].
pub(super) struct CheckedBlock {
    pub block: HashedBlock,
    /// The height and root of the certificate that proved this block.
    certified_root: (Height, Hash),
}

/// Returns a prefix of `heights`, also if later ones are lost.
fn read_available_blocks(
    verifier: &Verifier,
    lane: LaneId,
    mut heights: Range<Height>,
    checks: BlockChecks,
) -> Result<Vec<CheckedBlock>> {
    loop {
        match read_checked_blocks(verifier, lane, heights.clone(), checks) {
            Err(error) if is_not_found(&error) && heights.end - heights.start > 1 => {
                heights.end = heights.start.midpoint(heights.end)
            }
            outcome => return outcome,
        }
    }
}

/// Returns the lost blocks from the start of `heights`, which must end with a readable one. The step
/// doubles, so they can include readable blocks between two losses.
fn find_lost_blocks(
    verifier: &Verifier,
    lane: LaneId,
    heights: Range<Height>,
) -> Result<LostBlocks> {
    let read_time = |height| {
        let blocks =
            read_checked_blocks(verifier, lane, height..height + 1, BlockChecks::Certificate)?;
        Ok(blocks.first().map(|checked| checked.block.metadata.time))
    };
    let probe_time = |height| {
        read_time(height).or_else(|error| if is_not_found(&error) { Ok(None) } else { Err(error) })
    };
    let (mut last_height, mut step) = (heights.start, 1);
    let (mut next_height, mut end_time) = loop {
        let height = (last_height + step).min(heights.end - 1);
        match probe_time(height)? {
            Some(time) if height > last_height => break (height, time),
            _ if height == heights.end - 1 => {
                let cause =
                    format!("lane {lane} has no readable block after its lost block {last_height}");
                return Err(Error::Source(protocol::Error::Unavailable(cause)));
            }
            _ => (last_height, step) = (height, 2 * step),
        }
    };
    while let height = last_height.midpoint(next_height)
        && height > last_height
    {
        match probe_time(height)? {
            Some(time) => (next_height, end_time) = (height, time),
            None => last_height = height,
        }
    }
    Ok(LostBlocks { lane, first_height: heights.start, last_height, end_time })
}

fn read_checked_blocks(
    verifier: &Verifier,
    lane: LaneId,
    heights: Range<Height>,
    checks: BlockChecks,
) -> Result<Vec<CheckedBlock>> {
    verifier.with_registry(|registry| {
        let range = verifier
            .source
            .read_blocks(lane, heights.start, heights.end - 1)
            .map_err(Error::Source)?;
        let head = range.proof.certificate.head();
        let blocks = range.verify(registry, lane, heights.start)?;
        if checks == BlockChecks::Signatures {
            let mut batch = SignatureBatch::new(registry.network_id());
            blocks.iter().try_for_each(|block| check_records(registry, block, &mut batch))?;
            batch.verify()?;
        }
        Ok(blocks
            .into_iter()
            .map(|block| CheckedBlock { block, certified_root: (head.height, head.root) })
            .collect())
    })
}

fn check_records(
    registry: &Registry,
    block: &Block,
    batch: &mut SignatureBatch,
) -> protocol::Result<()> {
    let (lane, height) = (block.metadata.lane, block.metadata.height);
    for record in &block.records {
        ensure!(
            record.is_allowed_in(lane),
            Inadmissible,
            "block {height} holds a record of another lane"
        );
        match record {
            Record::Proposal(proposal) => check_proposal(registry, proposal, batch)?,
            Record::Checkpoint(counted) => counted.verify(registry)?,
            Record::Cursor(cursor) => cursor.verify_stored(registry)?,
            _ => {}
        }
    }
    Ok(())
}

struct LaneReader<'scope> {
    lane: LaneId,
    pages: Pages<'scope, CheckedBlock>,
    buffer: VecDeque<CheckedBlock>,
    /// The height of the first block after `buffer`.
    next_height: Height,
    end_height: Height,
}

type StartPages<'scope> =
    Box<dyn Fn(LaneId, Range<Height>) -> Pages<'scope, CheckedBlock> + 'scope>;

/// Reads all lanes concurrently, and yields their blocks in order of block time.
pub(super) struct BlockMerger<'scope> {
    verifier: &'scope Verifier<'scope>,
    start_pages: StartPages<'scope>,
    readers: Vec<LaneReader<'scope>>,
    /// What it has passed, until the caller takes it. The blocks before it are in the rounds so far.
    pub lost_blocks: Vec<LostBlocks>,
    /// What has cut the last round short. The next one fails with it.
    failure: Option<Error>,
}

impl<'scope> BlockMerger<'scope> {
    pub fn start(
        scope: &'scope Scope<'scope, '_>,
        verifier: &'scope Verifier,
        ranges: impl ExactSizeIterator<Item = (LaneId, Range<Height>)>,
        checks: BlockChecks,
    ) -> Self {
        // Lanes are uneven, so each gets more than an equal share of the threads.
        let thread_count = (4 * verifier.thread_count)
            .div_ceil(ranges.len().max(1))
            .max(2)
            .min(verifier.thread_count);
        let start_pages = move |lane, range| {
            let read_page = move |heights| read_available_blocks(verifier, lane, heights, checks);
            stream_pages(scope, thread_count, range, read_page)
        };
        let start_reader = |(lane, range): (LaneId, Range<Height>)| LaneReader {
            lane,
            next_height: range.start,
            end_height: range.end,
            pages: start_pages(lane, range),
            buffer: VecDeque::new(),
        };
        let readers = ranges.map(start_reader).collect();
        Self {
            verifier,
            start_pages: Box::new(start_pages),
            readers,
            lost_blocks: Vec::new(),
            failure: None,
        }
    }

    /// Returns the next blocks of each lane. All lists are empty at the end. A failure of the data
    /// source follows the blocks before it, so a caller on a slow network progresses.
    pub fn read_round(&mut self) -> Result<Result<Vec<Vec<CheckedBlock>>, Violation>> {
        self.failure.take().map_or(Ok(()), Err)?;
        let mut round: Vec<_> = self.readers.iter().map(|_| Vec::new()).collect();
        let mut round_bytes = 0;
        while round_bytes < ROUND_BYTES {
            for reader in self.readers.iter_mut().filter(|reader| reader.buffer.is_empty()) {
                let mut page = reader.pages.next().transpose();
                while page.as_ref().is_err_and(is_not_found) {
                    let LaneReader { lane, next_height, end_height, .. } = *reader;
                    page = find_lost_blocks(self.verifier, lane, next_height..end_height).and_then(
                        |lost| {
                            reader.next_height = lost.last_height + 1;
                            reader.pages = (self.start_pages)(lane, reader.next_height..end_height);
                            self.lost_blocks.push(lost);
                            reader.pages.next().transpose()
                        },
                    );
                }
                reader.buffer = match page {
                    Err(Error::Invalid(error)) => {
                        return Ok(Err(Violation::at_block(
                            Promise::P1,
                            reader.lane,
                            reader.next_height,
                            error,
                        )));
                    }
                    Err(error @ Error::Source(_)) if round_bytes > 0 => {
                        self.failure = Some(error);
                        return Ok(Ok(round));
                    }
                    page => page?.unwrap_or_default().into(),
                };
                reader.next_height += reader.buffer.len() as Height;
            }
            let heads = self.readers.iter().enumerate();
            let earliest = heads
                .filter_map(|(index, reader)| {
                    Some((reader.buffer.front()?.block.metadata.time, index))
                })
                .min();
            let Some((_, index)) = earliest else { break };
            round_bytes +=
                self.readers[index].buffer[0].block.bytes().len() + size_of::<CheckedBlock>();
            round[index].extend(self.readers[index].buffer.pop_front());
        }
        Ok(Ok(round))
    }
}

/// The sequential checks on one lane.
pub(super) struct LaneAudit {
    state: LaneState,
    next_height: Height,
    /// The roots of the complete subtrees over the admitted blocks, largest first.
    peaks: Vec<Hash>,
    /// The certificates beyond the admitted blocks. Pages from two forks fail against one of them.
    certified_roots: BTreeSet<(Height, Hash)>,
}

impl LaneAudit {
    pub fn new(registry: &Registry, lane: LaneId) -> Self {
        Self {
            state: LaneState::new(registry, lane),
            next_height: 1,
            peaks: Vec::new(),
            certified_roots: BTreeSet::new(),
        }
    }

    pub fn admit_blocks(&mut self, blocks: &[CheckedBlock]) -> Result<(), Violation> {
        for CheckedBlock { block, certified_root } in blocks {
            let (lane, height) = (self.state.metadata().lane, block.height());
            // The rules need the state after every earlier block, which lost ones have taken with them.
            if height != self.next_height {
                return Ok(());
            }
            self.next_height += 1;
            self.certified_roots.insert(*certified_root);
            self.append_leaf(height, block.hash());
            while let Some((_, root)) =
                self.certified_roots.first().filter(|first| first.0 == height)
            {
                if self.peaks.iter().rev().copied().reduce(|right, left| hash_node(&left, &right))
                    != Some(*root)
                {
                    return Err(Violation::at_block(
                        Promise::P1,
                        lane,
                        height,
                        "certificates cover two different histories",
                    ));
                }
                self.certified_roots.pop_first();
            }
            self.state.apply_block(block).map_err(|error| {
                Violation::at_block(classify_refusal(&error), lane, height, error)
            })?;
            self.state.remove_expired(block.metadata.time);
        }
        Ok(())
    }

    fn append_leaf(&mut self, height: Height, leaf: Hash) {
        let first_merged = self.peaks.len() - height.trailing_zeros() as usize;
        let peak = self
            .peaks
            .drain(first_merged..)
            .rev()
            .fold(leaf, |right, left| hash_node(&left, &right));
        self.peaks.push(peak);
    }
}

/// A proposal outside its grant breaks the exclusive right to bind slots.
fn classify_refusal(error: &protocol::Error) -> Promise {
    if matches!(error, protocol::Error::Unauthorized(_)) { Promise::P1 } else { Promise::P2 }
}
