//! A replica votes for a block only if it stores the premises of the block's attestations.
//!
//! An honest leader has checked them already. This check keeps a lying one from certifying, alone,
//! a message that compute units attested on the premise of an invented block. Only the vote waits,
//! not the append, so lanes that catch up together never wait for each other.

use veract_machine::Context;
use veract_protocol::{Block, BlockId, Height, Registry};

use super::Replica;

#[derive(Default)]
pub(super) struct PremiseCheck {
    /// Every block up to this height has passed the check, or is under a verified certificate.
    pub checked_height: Height,
    /// Blocks up to this term pass unchecked: the operator has accepted the loss of their premises.
    pub exempt_term: u64,
}

impl Replica {
    /// Returns the highest height up to `last_height` for which this replica may vote.
    pub(super) fn check_premises<C>(
        &mut self,
        context: &mut Context<C>,
        last_height: Height,
    ) -> Height {
        // A follower otherwise skips a certificate's signatures. They are verified only if that saves
        // reading blocks, which is after a restart, a refill or a withheld vote.
        if let Some(certificate) = self.get_certificate()
            && certificate.vote.height > self.premises.checked_height
            && !self.has_cached_premises(&context.registry, certificate.vote.height)
            && certificate.verify(&context.registry).is_ok()
        {
            self.premises.checked_height = certificate.vote.height;
        }
        while self.premises.checked_height < last_height {
            let block = self.log().lane_log.read_block(self.premises.checked_height + 1);
            if !block.is_ok_and(|block| self.has_premises(&context.registry, &block)) {
                context.count("replication_withheld_votes", 1);
                break;
            }
            self.premises.checked_height += 1;
        }
        self.premises.checked_height.min(last_height)
    }

    /// Makes a leader try its own vote again. A follower does so at the leader's next append.
    pub(super) fn repeat_withheld_vote(&mut self) {
        let (first_height, last_height) =
            (self.premises.checked_height + 1, self.log().get_last().height);
        if first_height <= last_height {
            self.acknowledge_after_sync(self.identity.node_id, first_height, last_height);
        }
    }

    /// Whether the unchecked blocks up to `last_height` are in memory and pass the check.
    fn has_cached_premises(&self, registry: &Registry, last_height: Height) -> bool {
        (self.premises.checked_height + 1..=last_height).all(|height| {
            let block = self.log().lane_log.get_cached_block(height);
            block.is_some_and(|block| self.has_premises(registry, &block))
        })
    }

    fn has_premises(&self, registry: &Registry, block: &Block) -> bool {
        // A node that is leaving a lane may never receive another of its blocks.
        let is_leaving = |lane| !registry.get_replicas(lane).contains(&self.identity.node_id);
        let is_stored = |BlockId { lane, height, hash }: BlockId| {
            lane.0 < registry.parameters().lane_count
                && (self.store.open_lane(lane).read_block_hash(height) == Ok(hash)
                    || registry.parameters().allows_speculation() && is_leaving(lane))
        };
        let mut premises = block.proposals().flat_map(|(_, proposal)| proposal.list_premises());
        block.metadata.term <= self.premises.exempt_term || premises.all(is_stored)
    }
}
