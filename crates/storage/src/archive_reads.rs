//! Repeats a request whose read lacks bytes of the archive, once the archive's machine has fetched them.

use std::collections::VecDeque;

use veract_archive::{Ticket, Waiters};
use veract_protocol::{LaneId, MILLISECOND, Result, ensure};
use veract_state_machine::Instant;

use crate::{
    Completion, Context,
    jobs::MAX_READ_QUEUE_DELAY,
    step::{Caller, RepeatedRequest, Step},
};

/// A read needs a few rounds: for a footer, a directory, postings, entries, a block and its proof.
pub const MAX_RETRY_COUNT: u8 = 64;
const MAX_WAITING_REQUESTS: usize = 1_024;
/// The time after which a read that had to leave the cache to older ones is repeated.
const REFUSAL_DELAY: u64 = 10 * MILLISECOND;

/// A page may need a round for each of its blocks. So from the ninth retry on, every third one reads a
/// quarter as much.
fn get_page_shift(retry_count: u8) -> u8 {
    retry_count.saturating_sub(6) / 3 * 2
}

/// Makes each read of `step` end in [`Step::AwaitArchive`] instead of failing for lack of such bytes.
pub fn make_repeatable(step: Step, request: Box<RepeatedRequest>) -> Step {
    match step {
        Step::AfterCertification(block, step) => {
            Step::AfterCertification(block, make_repeatable(*step, request).into())
        }
        Step::Read(read) => Step::Read(Box::new(move |mut reader| {
            reader.page_shift = get_page_shift(request.retry_count);
            let (log, miss_count) = (reader.log.clone(), reader.log.count_archive_misses());
            match request.lease.run_read(|| read(reader)) {
                Err(_) if log.count_archive_misses() > miss_count => {
                    Ok(Step::AwaitArchive(request))
                }
                next => next.map(|step| make_repeatable(step, request)),
            }
        })),
        step => step,
    }
}

pub type WaitingRequest = (LaneId, Caller, Box<RepeatedRequest>);

/// The waiting requests of one request machine.
#[derive(Default)]
pub struct ArchiveReads {
    fetching: Waiters<WaitingRequest>,
    /// Each has the time of its repetition.
    refused: VecDeque<(Instant, WaitingRequest)>,
}

impl ArchiveReads {
    pub fn add_request(
        &mut self,
        context: &mut Context,
        machine: LaneId,
        (lane, caller, mut request): WaitingRequest,
    ) -> Result<()> {
        let is_refused = request.lease.take_refusal();
        request.retry_count += u8::from(!is_refused);
        request.refusal_count += u64::from(is_refused);
        ensure!(
            request.retry_count <= MAX_RETRY_COUNT
                && request.refusal_count * REFUSAL_DELAY <= MAX_READ_QUEUE_DELAY
                && self.fetching.count_items() + self.refused.len() < MAX_WAITING_REQUESTS,
            Overloaded,
            "too many reads wait for the archive"
        );
        // This also starts the fetches of the chunks that a refused read has requested.
        let mut ticket = 0;
        match is_refused {
            true => self.refused.push_back((context.now + REFUSAL_DELAY, (lane, caller, request))),
            false => ticket = self.fetching.add_item((lane, caller, request)),
        }
        context.send_local(LaneId::ARCHIVE, Completion::AwaitArchive(machine, ticket));
        Ok(())
    }

    pub fn take_fetched_requests(&mut self, ticket: Ticket) -> Vec<WaitingRequest> {
        self.fetching.take_items(ticket)
    }

    pub fn pop_refused_request(&mut self, now: Instant) -> Option<WaitingRequest> {
        Some(self.refused.pop_front_if(|(due_at, _)| *due_at <= now)?.1)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.refused.front().map(|(due_at, _)| *due_at)
    }
}
