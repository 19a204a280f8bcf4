//! Spends a grant's [`Credit`], and shares it between the owners of the target processes.

use std::hash::Hash;

use foldhash::HashMap;
use veract_packets::Credit;
use veract_protocol::{CascadeId, PublicKey, SECOND};
use veract_state_machine::{Instant, Pacer};

/// The size of a message without payload. An owner's share is never smaller.
const MIN_SHARE_BYTES: u64 = 256;

/// Turns end at the signature: other owners' proposals then queue behind a broadcast's all the way to
/// the compute units. So one cascade's uncertified deliveries are limited to this number, or to this
/// rate for the time of an unhindered commit.
const MIN_CASCADE_DELIVERY_LIMIT: u64 = 512;
const CASCADE_DELIVERIES_PER_SECOND: u64 = 50_000;

/// Consecutive entries of one owner and cascade.
#[derive(Clone, Copy)]
pub struct Charge {
    pub owner: PublicKey,
    /// That of deliveries; `None` for client messages.
    pub cascade: Option<CascadeId>,
    pub entry_count: u64,
    pub byte_count: u64,
}

/// The uncertified bytes of one kind, in all and of each owner that has any.
#[derive(Default)]
struct Shares {
    total: u64,
    owners: HashMap<PublicKey, u64>,
}

impl Shares {
    /// An owner below an equal share passes a full `limit`, so it does not wait for another's receipts.
    fn has_capacity(&self, owner: &PublicKey, limit: u64) -> bool {
        if self.total < limit {
            return true;
        }
        let used = self.owners.get(owner);
        let share = limit / (self.owners.len() as u64 + u64::from(used.is_none()));
        used.unwrap_or(&0) + MIN_SHARE_BYTES <= share
    }
}

#[derive(Default)]
pub struct CreditAccount {
    pub credit: Credit,
    pacer: Pacer,
    /// Those of deliveries, and of client messages.
    shares: [Shares; 2],
    /// The number of uncertified deliveries of each cascade that has any.
    cascades: HashMap<CascadeId, u64>,
}

fn reduce_usage<K: Eq + Hash>(usages: &mut HashMap<K, u64>, key: &K, amount: u64) {
    match usages.get_mut(key) {
        Some(used) if *used > amount => *used -= amount,
        _ => _ = usages.remove(key),
    }
}

impl CreditAccount {
    pub fn next_proposal_at(&self) -> Instant {
        self.pacer.next_batch_at()
    }

    /// Whether the lane leader has reduced the credit for client messages, and they have used it up.
    pub fn is_overloaded(&self) -> bool {
        (self.credit.client_bytes..Credit::FULL.client_bytes).contains(&self.shares[1].total)
    }

    pub fn has_delivery_capacity(&self, owner: &PublicKey) -> bool {
        self.shares[0].has_capacity(owner, self.credit.delivery_bytes.max(1))
    }

    pub fn has_cascade_capacity(&self, cascade: &CascadeId) -> bool {
        let rate_limit =
            CASCADE_DELIVERIES_PER_SECOND.saturating_mul(self.credit.commit_latency) / SECOND;
        let cascade_limit = rate_limit.max(MIN_CASCADE_DELIVERY_LIMIT);
        self.cascades.get(cascade).is_none_or(|used| *used < cascade_limit)
    }

    pub fn has_client_capacity(&self, owner: &PublicKey) -> bool {
        self.shares[1].has_capacity(owner, self.credit.client_bytes.max(1))
    }

    /// A proposal into an empty pipeline may be early. It adds no debt, which would otherwise grow
    /// for as long as the credit is reduced, and delay proposals for seconds afterwards.
    pub fn record_proposal(&mut self, now: Instant) {
        if now >= self.next_proposal_at() {
            self.pacer.record_batch(now, self.credit.proposal_interval);
        }
    }

    /// Takes `charge`, and adds it to the `charges` of its proposal.
    pub fn add_charge(&mut self, charges: &mut Vec<Charge>, charge: Charge) {
        let shares = &mut self.shares[usize::from(charge.cascade.is_none())];
        shares.total += charge.byte_count;
        *shares.owners.entry(charge.owner).or_default() += charge.byte_count;
        if let Some(cascade) = charge.cascade {
            *self.cascades.entry(cascade).or_default() += charge.entry_count;
        }
        match charges.last_mut() {
            Some(last) if (last.owner, last.cascade) == (charge.owner, charge.cascade) => {
                last.entry_count += charge.entry_count;
                last.byte_count += charge.byte_count;
            }
            _ => charges.push(charge),
        }
    }

    /// Returns the `charges` of a certified proposal.
    pub fn release_charges(&mut self, charges: &[Charge]) {
        for Charge { owner, cascade, entry_count, byte_count } in charges {
            let shares = &mut self.shares[usize::from(cascade.is_none())];
            shares.total -= byte_count;
            reduce_usage(&mut shares.owners, owner, *byte_count);
            cascade.iter().for_each(|id| reduce_usage(&mut self.cascades, id, *entry_count));
        }
    }

    /// Forgets all proposals, which a new generation has certified or voided.
    pub fn release_all(&mut self) {
        *self = Self { credit: self.credit, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn early_proposals_do_not_delay_those_after_a_reduced_credit() {
        let mut account = CreditAccount::default();
        account.credit.proposal_interval = 50_000;
        (0..1_000_000).step_by(5_000).for_each(|now| account.record_proposal(now));
        assert!(account.next_proposal_at() <= 1_050_000, "{}", account.next_proposal_at());
    }
}
