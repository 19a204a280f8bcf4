//! Sends the successors of a generation's grants until their schedulers have adopted them.

use veract_packets::{LaneBase, Packet};
use veract_protocol::{CertifiedGrant, Height, NodeId, Record, Result, admission::LaneState};
use veract_state_machine::Address;

use crate::{
    Context,
    reader::{Reader, convert_store_error},
};

#[derive(Default)]
pub struct Renewals {
    /// The successors that no heartbeat has confirmed.
    grants: Vec<CertifiedGrant>,
    bases: Vec<LaneBase>,
}

impl Renewals {
    /// Sends the grants in the certified block at `start_height`.
    pub fn send_successors(
        context: &mut Context,
        reader: &Reader,
        start_height: Height,
        bases: &[LaneBase],
    ) -> Result<Self> {
        let block = reader.log.read_block(start_height).map_err(convert_store_error)?;
        let mut renewals = Self { grants: Vec::new(), bases: bases.to_vec() };
        for (record_index, record) in (0..=u16::MAX).zip(&block.records) {
            if let Record::Grant(grant) = record {
                let proof = reader.prove_record(&block, record_index)?;
                renewals.grants.push(CertifiedGrant { grant: grant.clone(), proof });
            }
        }
        renewals.grants.iter().for_each(|grant| renewals.send_grant(context, grant));
        Ok(renewals)
    }

    pub fn schedulers(&self) -> impl Iterator<Item = NodeId> {
        self.grants.iter().map(|certified| certified.grant.scheduler)
    }

    /// Repeats the successors of `scheduler`, unless its `epochs` confirm them all.
    pub fn handle_heartbeat(
        &mut self,
        context: &mut Context,
        state: &LaneState,
        scheduler: NodeId,
        epochs: &[Height],
    ) {
        let is_own = |certified: &CertifiedGrant| certified.grant.scheduler == scheduler;
        self.grants.retain(|certified| {
            !is_own(certified) || state.grants().contains_key(&certified.grant.compute_hash())
        });
        let own = || self.grants.iter().filter(|certified| is_own(certified));
        let Some(epoch) = own().next().map(|certified| certified.grant.epoch) else { return };
        if epochs.iter().filter(|reported| **reported == epoch).count() >= own().count() {
            self.grants.retain(|certified| !is_own(certified));
        } else {
            own().for_each(|certified| self.send_grant(context, certified));
        }
    }

    fn send_grant(&self, context: &mut Context, certified: &CertifiedGrant) {
        let scheduler = Address::for_node(certified.grant.scheduler, certified.grant.lane);
        context.send(
            scheduler,
            Packet::Renewed { grant: certified.clone().into(), bases: self.bases.clone() },
        );
    }
}
