//! One lane's replica: Raft with signed votes, certificates and a restart gate, without I/O.
//!
//! The `raft` crate decides terms, election votes, log matching and flow control. Its commit index and
//! its timers are unused: a block is committed only by a certificate, and timeouts come from the
//! host's clock. `docs/replication.md` describes the protocol.

mod block_clock;
mod certificate_query_wire;
mod clock;
mod gate;
mod incarnation;
mod later_sets;
mod log;
mod membership;
mod observed_certificates;
mod replica;
mod status;
mod sync_queue;
pub mod timing;
mod transfer_rate;
mod wire;

use std::sync::Arc;

use borsh::BorshSerialize;
pub use certificate_query_wire::{CertificateQueryAnswer, CertificateQueryMessage};
pub use gate::{DiskOrigin, get_rollback_tolerance, is_restart_quorum};
pub use later_sets::excludes_later_sets;
pub use log::read_batch;
pub use observed_certificates::ObservedCertificates;
pub use replica::{Completion, DEFAULT_MAX_FAN_OUT, Replica};
pub use status::{GateStatus, Status};
pub use transfer_rate::TransferRate;
use veract_log_store::LaneOutline;
use veract_protocol::{
    Certificate, Error, HashedBlock, Height, LaneId, Registry, Result, encode, hash_object,
};
pub use wire::{OtherRoles, Prepared};

/// What became of a valid block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Applied,
    /// The block refers to data that has not arrived. It is offered again at each [`Replica::flush`].
    Deferred,
}

/// What a leader has for an empty follower. See [`Replica::with_base_request`].
pub enum BaseOffer {
    Absent,
    /// The follower repeats its request.
    Pending,
    /// The task returns the encoded base, or `None` if the follower should repeat its request.
    Available(Box<dyn FnOnce() -> Option<Vec<u8>> + Send>),
}

/// The state that a replica's owner derives from the log, uncommitted blocks included.
pub trait Application {
    /// Checks and applies the next block, before it enters the log. It is called for every block
    /// except those passed to [`Replica::propose`]. An error refuses the block, and must leave the
    /// state unchanged.
    fn apply_block(&mut self, block: &Arc<HashedBlock>) -> Result<Admission>;

    /// Undoes the blocks above `height`, which have left the log. None of them is committed.
    fn revert_after(&mut self, height: Height);

    /// Passes `outline` to [`veract_log_store::LaneLog::install_outline`] of `lane`, which is this log
    /// or one that it commits. Then derives that lane's state again, also after an error. Blocking.
    fn install_outline(
        &mut self,
        registry: &Registry,
        lane: LaneId,
        outline: LaneOutline,
    ) -> Result<()>;

    /// Whether `lane` has an accepted loss after its snapshot, so that only an outline can give it a state.
    fn needs_snapshot(&self, _lane: LaneId) -> bool {
        false
    }

    /// On the leader, returns a base that ends at `certificate`, which is its last.
    fn offer_base(&self, _registry: &Registry, _certificate: Arc<Certificate>) -> BaseOffer {
        BaseOffer::Absent
    }

    /// Fills the empty log from the `bytes` of [`Self::offer_base`], and derives the state again, also
    /// after an error. Blocking.
    fn install_base(&mut self, _bytes: &[u8]) -> Result<()> {
        Err(Error::Malformed("this log takes no base".to_owned()))
    }
}

/// Returns 64 bits of the hash of `value`, for digests, rankings and seeded jitter.
fn compute_short_hash(value: &impl BorshSerialize) -> u64 {
    let hash = hash_object(&encode(value)).0;
    u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}
