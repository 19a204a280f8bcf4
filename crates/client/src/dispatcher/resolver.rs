//! Asks storage about the messages whose assignments their scheduler has not delivered.

use foldhash::HashMap;
use veract_protocol::{CascadeId, Error, LaneId, MessageId, ProcessId};

use super::resolution::{Resolution, resolve_denial};
use super::submission::{ExpiryLookup, ResolutionState};
use super::{Dispatcher, Input, SenderQueue};
use crate::Requester;

/// Tasks of one lane that question storage at a time, and the messages of all of them.
const MAX_TASK_COUNT: usize = 64;
const MAX_RUNNING_MESSAGES: usize = 2_048;
/// A look-up takes no further message at this count, or at this size of the payloads.
const MAX_LOOKUP_MESSAGES: usize = 256;
const MAX_LOOKUP_BYTES: usize = 256 << 10;

type Lookup = (CascadeId, ProcessId, MessageId);

#[derive(Default)]
pub(super) struct Resolver {
    /// A submission in it counts only while its resolution is `Due`.
    due: SenderQueue,
    task_count: usize,
    running_message_count: usize,
}

impl Resolver {
    /// Records the end of a task for `message_count` messages.
    pub fn record_completion(&mut self, message_count: usize) {
        self.task_count -= 1;
        self.running_message_count -= message_count;
    }
}

impl Dispatcher {
    pub(super) fn queue_resolution(&mut self, cascade: CascadeId) {
        if let Some(submission) = self.submissions.get_mut(&cascade)
            && submission.resolution == ResolutionState::Idle
        {
            submission.resolution = ResolutionState::Due;
            self.resolver.due.push_unlimited(submission.message.sender, 0, cascade);
        }
    }

    /// Starts as many of the due resolutions as the limits allow. Those without a refusal to check
    /// share their requests.
    pub(super) fn start_resolutions(&mut self) {
        let (mut lookups, mut byte_count) = (Vec::new(), 0);
        while self.resolver.task_count < MAX_TASK_COUNT
            && self.resolver.running_message_count < MAX_RUNNING_MESSAGES
            && let Some(cascade) = self.resolver.due.pop()
        {
            let Some(submission) = (self.submissions.get_mut(&cascade))
                .filter(|submission| submission.resolution == ResolutionState::Due)
                .filter(|submission| submission.assigned.is_none())
            else {
                continue;
            };
            submission.resolution = ResolutionState::Running;
            let lookup = (cascade, submission.message.target, submission.message_id);
            let claim = (submission.predict_expiry(self.requester.get_network_time()))
                .or_else(|| submission.rejection.clone());
            if matches!(claim, Some(Error::Expired { .. }))
                && submission.expiry_lookup != ExpiryLookup::Failed
            {
                submission.expiry_lookup = ExpiryLookup::Running;
            } else if let Some(claim) = claim.filter(is_denial) {
                let (requester, message) = (self.requester.clone(), submission.message.clone());
                self.spawn_resolution(1, async move {
                    vec![(cascade, resolve_denial(&requester, &message, claim).await)]
                });
                continue;
            }
            byte_count += submission.message.body.payload.len();
            lookups.push(lookup);
            if lookups.len() == MAX_LOOKUP_MESSAGES || byte_count >= MAX_LOOKUP_BYTES {
                self.spawn_lookup(std::mem::take(&mut lookups));
                byte_count = 0;
            }
        }
        if !lookups.is_empty() {
            self.spawn_lookup(lookups);
        }
    }

    fn spawn_lookup(&mut self, lookups: Vec<Lookup>) {
        let requester = self.requester.with_lookup_timeout(3);
        self.spawn_resolution(lookups.len(), look_up_messages(requester, self.lane, lookups));
    }

    /// `task` returns one resolution for each of `message_count` messages.
    fn spawn_resolution(
        &mut self,
        message_count: usize,
        task: impl Future<Output = Vec<(CascadeId, Resolution)>> + Send + 'static,
    ) {
        self.resolver.task_count += 1;
        self.resolver.running_message_count += message_count;
        self.requests.spawn(async move { Some(Input::Resolved(task.await)) });
    }
}

fn is_denial(claim: &Error) -> bool {
    !claim.is_retryable() && !matches!(claim, Error::DuplicateMessage { .. })
}

/// Returns one resolution for each of `lookups`.
async fn look_up_messages(
    requester: Requester,
    lane: LaneId,
    lookups: Vec<Lookup>,
) -> Vec<(CascadeId, Resolution)> {
    let messages = lookups.iter().map(|(_, process, message_id)| (*process, *message_id));
    let found = requester.find_assignments(lane, messages.collect()).await.into_iter();
    let mut found = HashMap::from_iter(found.map(|item| (item.entry().message_id(), item)));
    let resolve_message = |(cascade, _, message_id)| {
        (cascade, found.remove(&message_id).map_or(Resolution::Unknown, Resolution::Assigned))
    };
    lookups.into_iter().map(resolve_message).collect()
}
