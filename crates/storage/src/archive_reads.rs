//! Repeats a request whose read lacks bytes of the archive, once the archive's machine has fetched them.

use veract_archive::Waiters;
use veract_packets::Request;
use veract_protocol::{LaneId, Result, ensure};

use crate::{
    Completion, Context,
    step::{Caller, Step},
};

/// A read needs a few rounds: for a footer, a directory, postings, entries, a block and its proof.
pub const MAX_RETRY_COUNT: u8 = 64;
const MAX_WAITING_REQUESTS: usize = 1_024;

/// A page needs all its bytes in the cache at once, and other reads may evict them between retries.
/// So from the ninth retry on, every third one reads a quarter as much.
fn get_page_shift(retry_count: u8) -> u8 {
    retry_count.saturating_sub(6) / 3 * 2
}

/// Makes each read of `step` end in [`Step::AwaitArchive`] instead of failing for lack of such bytes.
pub fn make_repeatable(step: Step, request: Box<Request>, retry_count: u8) -> Step {
    match step {
        Step::AfterCertification(block, step) => {
            Step::AfterCertification(block, make_repeatable(*step, request, retry_count).into())
        }
        Step::Read(read) => Step::Read(Box::new(move |mut reader| {
            reader.page_shift = get_page_shift(retry_count);
            let (log, miss_count) = (reader.log.clone(), reader.log.count_archive_misses());
            match read(reader) {
                Err(_) if log.count_archive_misses() > miss_count => {
                    Ok(Step::AwaitArchive(request))
                }
                next => next.map(|step| make_repeatable(step, request, retry_count)),
            }
        })),
        step => step,
    }
}

/// The waiting requests of one request machine, each with its lane.
#[derive(Default)]
pub struct ArchiveReads(pub Waiters<(LaneId, Caller, Box<Request>)>);

impl ArchiveReads {
    pub fn add_request(
        &mut self,
        context: &mut Context,
        machine: LaneId,
        (lane, caller, request): (LaneId, Caller, Box<Request>),
    ) -> Result<()> {
        ensure!(
            caller.retry_count < MAX_RETRY_COUNT && self.0.count_items() < MAX_WAITING_REQUESTS,
            Overloaded,
            "too many reads wait for the archive"
        );
        let ticket = self.0.add_item((
            lane,
            Caller { retry_count: caller.retry_count + 1, ..caller },
            request,
        ));
        context.send_local(LaneId::ARCHIVE, Completion::AwaitArchive(machine, ticket));
        Ok(())
    }
}
