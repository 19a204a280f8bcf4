//! Continues under the successor of a grant, after undoing what a new generation has voided.

use veract_packets::LaneBase;
use veract_protocol::{GenerationNumber, Grant};

use super::{Rejections, Sequencer, Submission};
use crate::{Context, delivery_pool::PremiseFilter, pipeline::PendingProposal};

impl Sequencer {
    /// Returns how many of this sequencer's proposals precede the certified `successor`, if it is
    /// derived from this sequencer's grant, directly or through successors that had no proposal.
    pub fn find_kept_count(&self, successor: &Grant) -> Option<u64> {
        let grant = &self.grant().filter(|_| self.is_active())?.record;
        let is_derived =
            |count: &u64| grant.derive_successor(*count, successor.epoch) == *successor;
        self.pipeline
            .list_unconfirmed_counts()
            .find(is_derived)
            .filter(|_| successor.epoch > grant.epoch)
    }

    /// Adopts `successor` of `generation`, and queues the messages of the proposals from `kept_count`
    /// on again. The state is then that of the log at `successor`, so no certified slot is signed anew.
    pub fn adopt_successor(
        &mut self,
        context: &mut Context,
        (successor, generation): (Grant, GenerationNumber),
        kept_count: u64,
        bases: Vec<LaneBase>,
        rejections: &mut Rejections,
    ) {
        let void_proposals = self.pipeline.restart(context, kept_count);
        context.count("scheduler_proposals_undone", void_proposals.len() as u64);
        for PendingProposal { proposal, previous_heads, .. } in void_proposals.iter().rev() {
            for (entry, head) in proposal.entries.iter().zip(previous_heads).rev() {
                let state = self.shards.get_mut(&entry.process().shard());
                state.expect("the grant covers its entries").revert_entry(entry, *head);
            }
        }
        let mut waiting = self.take_submissions();
        let mut submissions = Vec::new();
        for PendingProposal { proposal, clients, attestations, signed_at, .. } in void_proposals {
            self.pool.restore_attestations(attestations);
            for (client, indexes) in clients {
                let entries =
                    indexes.into_iter().map(|index| &proposal.entries[usize::from(index)]);
                submissions.extend(entries.map(|entry| Submission {
                    client,
                    message_id: entry.message_id(),
                    message: entry.message.clone(),
                    received_at: signed_at,
                }));
            }
        }
        // Each client's messages keep their order.
        submissions.append(&mut waiting);
        self.requeue_submissions(submissions, rejections);
        self.pool.set_filter(PremiseFilter { generation, bases });
        let grant = self.grant.as_mut().expect("a successor has a predecessor");
        (self.nonce, grant.hash, grant.record) =
            (successor.nonce, successor.compute_hash(), successor);
    }
}
