//! Asks the lane leader and the other committee members for help with messages that make no progress.

use std::collections::BTreeSet;

use veract_packets::Packet;
use veract_protocol::{Attested, MILLISECOND, SECOND};
use veract_state_machine::Address;

use super::{
    batches::Leaf,
    channel::{Channel, ChannelId},
    outbox::{Outbox, TargetLane},
    timers::Timers,
};
use crate::{Context, tasks::Io};

const ESCALATION_INTERVAL: u64 = 500 * MILLISECOND;
/// One ignored message is enough to replace a scheduler, and a lane leader tracks few for each unit.
const MAX_ESCALATED_CHANNELS: usize = 3;
/// The timer of the lowest process, on which the members agree, alternates with the oldest in this period.
const TIMER_ROTATION_PERIOD: u64 = 4 * SECOND;
/// The channels for which the other members are asked to attest in one interval.
const MAX_ASSISTED_CHANNELS: usize = 512;

impl TargetLane {
    /// Sends the lane's leader a few of the messages that its schedulers seem to ignore. The leader
    /// asks the other members for the same ones.
    ///
    /// If this unit `is_throttled`, the others may be too, and may not have executed these messages.
    pub(super) fn escalate_messages(
        &mut self,
        context: &mut Context,
        io: &Io,
        timers: &Timers,
        is_throttled: bool,
    ) {
        let Some(leader) = self.route.get_leader().filter(|_| self.next_escalation <= context.now)
        else {
            return;
        };
        self.next_escalation = context.now + ESCALATION_INTERVAL;
        let mut ignored: Vec<_> =
            self.channels.iter().filter(|(_, channel)| channel.backoff.should_escalate()).collect();
        ignored.sort_unstable_by_key(|((source, shard), _)| (*shard, *source));
        if is_throttled {
            request_attestations(context, io, ignored.iter().map(|(_, channel)| *channel));
        }
        // In any fixed order, a scheduler could keep its accomplices' channels ahead of another.
        ignored.sort_by_key(|(_, channel)| channel.backoff.started_at);
        let mut shard_pairs = BTreeSet::new();
        ignored.retain(|((source, shard), _)| shard_pairs.insert((*shard, source.shard())));
        let first_messages =
            ignored.iter().filter_map(|(_, channel)| Some(channel.first()?.to_leaf()));
        let oldest = timers.ignored_timers().min_by_key(|(_, sent_at)| *sent_at);
        let oldest =
            oldest.filter(|(_, sent_at)| (context.now - sent_at) / TIMER_ROTATION_PERIOD % 2 == 1);
        let timer =
            oldest.or(timers.ignored_timers().next()).filter(|_| self.route.lane == io.lane);
        for message in first_messages
            .take(MAX_ESCALATED_CHANNELS)
            .chain(timer.map(|(timer, _)| timers.build_leaf(timer)))
        {
            send_escalation(context, io, leader, message);
        }
    }
}

impl Outbox {
    /// Sends `leader` the first unconfirmed message of `channel`, which another member has escalated.
    pub fn escalate_channel(
        &self,
        context: &mut Context,
        io: &Io,
        leader: Address,
        channel: ChannelId,
    ) {
        let channel = self.find_channel(channel).filter(|channel| !channel.is_waiting_for_spawn());
        if let Some(first) = channel.and_then(Channel::first) {
            send_escalation(context, io, leader, first.to_leaf());
        }
    }
}

fn send_escalation(context: &mut Context, io: &Io, leader: Address, message: Leaf) {
    if !super::is_attester(&context.registry, &io.identity, &message.1) {
        return;
    }
    context.count("compute_escalations", 1);
    context
        .send(leader, Packet::Deliver(Attested::sign_with_origins(&io.identity, None, [message])));
}

fn request_attestations<'a>(
    context: &mut Context,
    io: &Io,
    channels: impl Iterator<Item = &'a Channel>,
) {
    let registry = context.registry.clone();
    for range in channels.filter_map(Channel::get_window).take(MAX_ASSISTED_CHANNELS) {
        let members = registry.get_committee(range.source.shard()).iter();
        for member in members.filter(|member| **member != io.identity.node_id) {
            context.send(Address::for_node(*member, io.lane), Packet::RequestAttestations(range));
        }
    }
}
