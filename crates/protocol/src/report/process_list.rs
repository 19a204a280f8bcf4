//! A replica's signed list of processes, for a client that reaches storage only through a gateway.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, NodeRole, ProcessId, PublicKey, Slot, Statement, Term, Timestamp};

/// One page of the spawned processes in the shard of `first`, from it on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProcessList {
    pub first: ProcessId,
    /// If present, the list has only this owner's.
    pub owner: Option<PublicKey>,
    /// The term and time of a certified block that it covers, as in a [`super::LaneReport`].
    pub term: Term,
    pub block_time: Timestamp,
    /// In ascending order, each with its last slot. Only a full page has a successor in its shard.
    pub processes: Vec<(ProcessId, Slot)>,
}

impl Statement for ProcessList {
    const DOMAIN: Domain = Domain::ProcessList;
    const SIGNER_ROLE: NodeRole = NodeRole::Storage;
}
