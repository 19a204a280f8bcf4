//! What a lane's leader reads from the other lanes of its node to admit a premise.

use veract_log_store::Store;
use veract_protocol::{BlockId, Height, Proposal, Registry, Result, ensure};

pub struct PremiseChecker<'a> {
    store: &'a Store,
    lane_count: u16,
    max_age: Option<Height>,
}

impl<'a> PremiseChecker<'a> {
    /// `max_cut_age` is the age beyond which no cut covers a premise.
    pub fn new(store: &'a Store, registry: &Registry, max_cut_age: Option<Height>) -> Self {
        // With the same limit, two units could aim at it, and cause rollbacks that blame nobody.
        let max_age = max_cut_age.map(|age| age / 2);
        Self { store, lane_count: registry.parameters().lane_count, max_age }
    }

    pub fn has_block(&self, id: &BlockId) -> bool {
        id.lane.0 < self.lane_count
            && self.store.open_lane(id.lane).read_block_hash(id.height) == Ok(id.hash)
    }

    /// Refuses a premise that may expire before its cut. Its units then attest without one.
    pub fn check_ages(&self, proposal: &Proposal) -> Result<()> {
        let Some(max_age) = self.max_age else { return Ok(()) };
        let mut premises = Vec::from_iter(
            proposal.evidence.iter().filter_map(|evidence| Some(evidence.premise?.block)),
        );
        premises.sort_unstable();
        premises.dedup_by_key(|oldest| oldest.lane);
        for premise in premises.iter().filter(|premise| premise.lane.0 < self.lane_count) {
            let age = self
                .store
                .open_lane(premise.lane)
                .get_committed_height()
                .saturating_sub(premise.height);
            ensure!(
                age <= max_age,
                Inadmissible,
                "its premise, {premise}, is {age} blocks old, above the limit of {max_age}"
            );
        }
        Ok(())
    }
}
