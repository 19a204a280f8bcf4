//! Attests again the messages that colluding units have displaced or withheld.
//!
//! Anyone may name the slots, and an auditor does until the log has their messages. The unit trusts
//! nothing in the request and remembers nothing of it: it replays the slots, and attests only what they
//! have sent. The leader of the target's lane decides which of those messages are corrections.

mod lookup;

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use veract_packets::{MAX_REPAIRED_PROCESSES, Response};
use veract_protocol::{
    Delivery, Height, LaneId, Message, MessageId, Parent, ProcessId, PublicKey, Result, Slot,
    Timestamp, ensure,
};

use crate::{
    channel_positions::{count_scheduled, list_first_positions},
    delivery::{Leaf, SpawnOrder, submit_repairs},
    execution::Executor,
    replay::{Replay, ReplayProgress, Snapshot},
    replay_permit::ReplayPermit,
    storage::REQUEST_TIMEOUT,
    subscription::Subscription,
    tasks::Io,
};

/// One request replays at most this many slots of a process after the first that it names.
const MAX_SLOT_SPAN: u64 = 16_384;

type SlotSet = BTreeSet<(ProcessId, Slot)>;

pub struct RepairPlan {
    requested: SlotSet,
    pub replays: Vec<Replay>,
    /// For each of `replays`, the last block whose entries the executor had received.
    followed_heights: Vec<Height>,
    /// A timer up to this time is due.
    wall_time: Timestamp,
}

/// The replayed messages of one process.
struct ReplayedOutbox {
    deliveries: Vec<(MessageId, Delivery)>,
    origin: Option<Parent>,
    owner: Option<PublicKey>,
}

impl RepairPlan {
    /// Leaves out the slots that `executor` has not finished. It delivers their messages itself, under
    /// the policy and after their spawns. `plan_replay` takes a process, a base slot and a last slot.
    ///
    /// The executor has no record of a finished process, nor of one that `subscription` has yet to
    /// yield. So a slot counts as finished only in a recovered shard, and up to that shard's height.
    pub fn new(
        requested: &SlotSet,
        executor: &Executor,
        subscription: &Subscription,
        wall_time: Timestamp,
        plan_replay: impl Fn(ProcessId, Slot, Slot) -> Replay,
    ) -> Self {
        let mut selected = BTreeMap::<_, BTreeSet<Slot>>::new();
        for &(process, slot) in requested {
            if executor.is_slot_pending(process, slot)
                || executor.outbox.has_unconfirmed_spawn(process, slot)
            {
                continue;
            }
            let slots = selected.entry(process).or_default();
            if slots.first().is_none_or(|first| slot - first <= MAX_SLOT_SPAN) {
                slots.insert(slot);
            }
        }
        let build_replay = |(process, slots): (ProcessId, BTreeSet<Slot>)| {
            let followed_height = subscription.get_height(process.shard())?;
            let mut replay = plan_replay(process, slots.first()? - 1, *slots.last()?);
            (replay.collector.slots, replay.collector.collects_outboxes) = (slots, true);
            Some((replay, followed_height))
        };
        let (replays, followed_heights) =
            selected.into_iter().filter_map(build_replay).take(MAX_REPAIRED_PROCESSES).unzip();
        Self { requested: requested.clone(), replays, followed_heights, wall_time }
    }

    /// Returns the response, and adds to `progress` where each replay that it starts has ended.
    pub async fn execute(self, io: &Io, progress: &mut Vec<ReplayProgress>) -> Result<Response> {
        let Self { requested, mut replays, followed_heights, wall_time } = self;
        let mut unrepaired = requested.clone();
        check_membership(io, &unrepaired)?;
        let run_small = |replay| run_replay(io, replay, ReplayPermit::for_small_replay());
        let are_large = join_all(replays.iter_mut().map(run_small)).await;
        // The read holds each state until it ends, so only one may be large.
        if let Some(index) = are_large.iter().position(|is_large| *is_large) {
            run_replay(io, &mut replays[index], ReplayPermit::new(None)).await;
        }
        let (mut outboxes, mut leaves, mut timers) = (Vec::new(), Vec::new(), Vec::new());
        let check_height = |(replay, followed_height): (&Replay, Height)| {
            let (process, slot) = (replay.snapshot.state.id(), replay.snapshot.slot());
            lookup::is_certified_by(io, process, slot, followed_height)
        };
        let are_followed = join_all(replays.iter().zip(followed_heights).map(check_height)).await;
        for (replay, is_followed) in replays.into_iter().zip(are_followed) {
            progress.push(replay.get_progress());
            let Replay { snapshot, collector, .. } = replay;
            let (process, owner) = (snapshot.state.id(), snapshot.state.owner());
            if is_followed && !io.registry().policy().is_paused(process, owner) {
                let (deliveries, last_slot) = (collector.deliveries, collector.last_outbox_slot);
                unrepaired.retain(|&(other, slot)| {
                    other != process || slot > last_slot || !collector.slots.contains(&slot)
                });
                outboxes.push(ReplayedOutbox { deliveries, origin: snapshot.parent, owner });
                let slot = (process, snapshot.slot());
                timers.push(async move { Some((slot, find_current_timer(io, snapshot).await?)) });
            }
        }
        for (slot, leaf) in join_all(timers).await.into_iter().flatten() {
            // Only a later slot shows that a due timer has fired.
            let is_due = matches!(leaf.1, Message::Timer(timer) if timer.wake_time <= wall_time);
            unrepaired.extend((is_due && requested.contains(&slot)).then_some(slot));
            leaves.push(leaf);
        }
        let scheduled = find_scheduled(io, &outboxes).await;
        for ReplayedOutbox { mut deliveries, origin, owner } in outboxes {
            deliveries.retain(|(message_id, _)| !scheduled.contains(message_id));
            unrepaired.extend(deliveries.iter().map(|(_, sent)| (sent.source, sent.source_slot)));
            deliveries.truncate(count_unheld(io, owner, &deliveries).await);
            deliveries.truncate(count_independent(&deliveries));
            let build_leaf =
                |(id, sent): (MessageId, _)| (id.into(), Message::Delivery(sent), origin);
            leaves.extend(deliveries.into_iter().map(build_leaf));
        }
        let lanes = group_by_lane(io, leaves, |(_, message, _)| message.target());
        join_all(lanes.into_iter().map(|(lane, leaves)| submit_repairs(io, lane, leaves))).await;
        Ok(Response::UnrepairedSlots(unrepaired.into_iter().collect()))
    }
}

/// Returns whether the replay needs more memory than `permit` allows. The slots that a failed one does
/// not reach stay unrepaired.
async fn run_replay(io: &Io, replay: &mut Replay, mut permit: ReplayPermit) -> bool {
    let last_slot = *replay.collector.slots.last().expect("a planned replay has a slot");
    _ = replay.advance_with_permit(io, last_slot, last_slot, &mut permit).await;
    permit.is_refused
}

/// Returns the timer of `snapshot`, unless the log has a later slot that could have replaced it.
async fn find_current_timer(io: &Io, snapshot: Snapshot) -> Option<Leaf> {
    let timer = snapshot.state.timer()?;
    let is_current = !lookup::has_later_slot(io, timer.process, snapshot.slot()).await;
    let message = Message::Timer(timer);
    is_current.then(|| (message.compute_id().into(), message, snapshot.parent))
}

fn group_by_lane<T>(
    io: &Io,
    items: impl IntoIterator<Item = T>,
    get_target: impl Fn(&T) -> ProcessId,
) -> BTreeMap<LaneId, Vec<T>> {
    let (registry, mut lanes) = (io.registry(), BTreeMap::<_, Vec<_>>::new());
    for item in items {
        lanes.entry(registry.get_lane(get_target(&item).shard())).or_default().push(item);
    }
    lanes
}

/// Returns the ids of the messages of `outboxes` whose slots storage proves. A lane that does not
/// answer proves none, and does not delay the messages into the others.
async fn find_scheduled(io: &Io, outboxes: &[ReplayedOutbox]) -> BTreeSet<MessageId> {
    let deliveries = outboxes.iter().flat_map(|outbox| &outbox.deliveries);
    let lanes = group_by_lane(io, deliveries.map(|(id, sent)| (sent.target, *id)), |key| key.0);
    let lookups = lanes.into_iter().map(|(lane, keys)| lookup::find_scheduled(io, lane, keys));
    join_all(lookups).await.into_iter().flatten().collect()
}

/// Returns how many of one source's missing `deliveries` precede the first slot that the policy holds.
/// As in the live execution, no rule holds a slot once the log has taken one of its sequence numbers.
async fn count_unheld(
    io: &Io,
    owner: Option<PublicKey>,
    deliveries: &[(MessageId, Delivery)],
) -> usize {
    let (registry, mut count) = (io.registry(), 0);
    let is_held = |(_, sent): &(MessageId, Delivery)| {
        owner.is_some_and(|owner| registry.policy().is_output_held(&owner, &sent.body))
    };
    for outbox in deliveries.chunk_by(|left, right| left.1.source_slot == right.1.source_slot) {
        if outbox.iter().any(is_held) {
            let positions = list_first_positions(outbox);
            if count_scheduled(io, &positions, REQUEST_TIMEOUT).await.unwrap_or(0) == 0 {
                break;
            }
        }
        count += outbox.len();
    }
    count
}

/// Returns how many of one source's missing `deliveries` precede the first that may carry the id of a
/// child whose spawn is missing too.
fn count_independent(deliveries: &[(MessageId, Delivery)]) -> usize {
    Vec::from_iter(1..=deliveries.len()).partition_point(|count| {
        SpawnOrder::default().is_outbox_independent(deliveries[..*count].iter().map(|item| &item.1))
    })
}

/// Refuses a request about a process of whose committee this unit is no member.
fn check_membership(io: &Io, slots: &SlotSet) -> Result<()> {
    let registry = io.registry();
    slots.iter().try_for_each(|(process, _)| {
        ensure!(
            registry.get_committee(process.shard()).contains(&io.identity.node_id),
            Unavailable,
            "this unit is not in the committee of process {process}"
        );
        Ok(())
    })
}
