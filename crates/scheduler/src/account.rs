//! Spends a grant's [`Credit`], and shares it between the owners of the target processes.

use foldhash::HashMap;
use veract_machine::{Instant, Pacer};
use veract_protocol::{PublicKey, wire::Credit};

/// The size of a message without payload. An owner's share is never smaller.
const MIN_SHARE_BYTES: u64 = 256;

/// The size of consecutive entries of one kind and owner.
#[derive(Clone, Copy)]
pub struct Charge {
    pub owner: PublicKey,
    pub is_client: bool,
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
    /// Indexed by `Charge::is_client`.
    shares: [Shares; 2],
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
        let shares = &mut self.shares[usize::from(charge.is_client)];
        shares.total += charge.byte_count;
        *shares.owners.entry(charge.owner).or_default() += charge.byte_count;
        match charges.last_mut() {
            Some(last) if (last.owner, last.is_client) == (charge.owner, charge.is_client) => {
                last.byte_count += charge.byte_count
            }
            _ => charges.push(charge),
        }
    }

    /// Returns the `charges` of a certified proposal.
    pub fn release_charges(&mut self, charges: &[Charge]) {
        for Charge { owner, is_client, byte_count } in charges {
            let shares = &mut self.shares[usize::from(*is_client)];
            shares.total -= byte_count;
            match shares.owners.get_mut(owner) {
                Some(used) if *used > *byte_count => *used -= byte_count,
                _ => _ = shares.owners.remove(owner),
            }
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
