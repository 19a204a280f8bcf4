//! The JSON form of the policy.

use serde::Serialize;

use super::{Bounds, OwnerLimits, Policy, Runaway};
use crate::{ProcessId, PublicKey};

#[derive(Debug, Serialize)]
pub struct PolicyView {
    pub closed: bool,
    pub owners: Vec<OwnerView>,
    pub processes: Vec<ProcessView>,
}

#[derive(Debug, Serialize)]
pub struct OwnerView {
    pub owner: PublicKey,
    pub admitted: bool,
    pub revoked: bool,
    /// The key that has this owner's rights since a transfer.
    pub transferred_to: Option<PublicKey>,
    pub paused_by_owner: bool,
    pub paused_by_administrator: bool,
    pub limits: OwnerLimits,
    pub at_process_limit: bool,
    pub module_count: u64,
    /// The intersection of the owner's bounds and `administrator_stranger_bounds`.
    pub stranger_bounds: Option<Bounds>,
    pub administrator_stranger_bounds: Option<Bounds>,
    pub runaways: Vec<Runaway>,
    /// Why the owner's processes are held, if they may be.
    pub hold: Option<String>,
    pub next_sequence: u64,
}

/// Its rules apply if `signer` is the process's owner or the administrator.
#[derive(Debug, Serialize)]
pub struct ProcessView {
    pub process: ProcessId,
    pub signer: PublicKey,
    pub paused: bool,
    pub stranger_bounds: Option<Bounds>,
}

impl Policy {
    /// Describes the rules about `owner` and the owners that it holds, or about every key.
    pub fn build_view(&self, owner: Option<PublicKey>) -> PolicyView {
        let is_selected = |key: PublicKey| {
            owner.is_none_or(|owner| owner == key || owner == self.get_holder(&key))
        };
        let owners = self.owners().filter(|(key, _)| is_selected(**key));
        let owners = owners.map(|(key, policy)| OwnerView {
            owner: *key,
            admitted: self.is_admitted(key),
            revoked: self.is_revoked(key),
            transferred_to: policy.successor,
            paused_by_owner: policy.is_paused_by_owner,
            paused_by_administrator: policy.is_paused_by_administrator,
            limits: policy.limits,
            at_process_limit: policy.is_at_process_limit(),
            module_count: policy.module_count,
            stranger_bounds: Some(self.get_stranger_bounds(None, *key)).filter(Bounds::is_set),
            administrator_stranger_bounds: Some(policy.administrator_stranger_bounds)
                .filter(Bounds::is_set),
            runaways: policy.runaways.iter().copied().collect(),
            hold: self.describe_owner_hold(*key),
            next_sequence: policy.command_count,
        });
        let processes = self
            .processes()
            .filter(|(_, signer, _)| is_selected(*signer) || *signer == self.administrator);
        let processes = processes.map(|(process, signer, policy)| ProcessView {
            process,
            signer,
            paused: policy.is_paused,
            stranger_bounds: Some(policy.stranger_bounds).filter(Bounds::is_set),
        });
        PolicyView {
            closed: self.is_closed,
            owners: owners.collect(),
            processes: processes.collect(),
        }
    }
}
