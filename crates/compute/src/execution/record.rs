//! What a committee member tracks about one process.

use std::collections::VecDeque;

use veract_protocol::{
    CascadeId, Hash, HashedEntry, Height, Parent, Premise, ProcessId, PublicKey, Slot, Timer,
    policy::Runaway,
};
use veract_state_machine::Instant;
use veract_vm::Process;

use super::{OwnerKey, forks::SpeculativeFork, state_writes::WritePosition};
use crate::{checkpoint::ChainLink, cursor::PendingWork, replay::Snapshot};

/// A process with this many bytes of unconfirmed deliveries is not executed.
const MAX_UNCONFIRMED_BYTES: usize = 4 << 20;
/// A process with this many unhashed checkpoints is not executed.
const MAX_WAITING_CHECKPOINTS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Quota {
    /// For the slots of throttled runaways.
    Runaways,
    /// The administrator's limit, for all slots.
    Bytes,
    /// For the slots of large cascades, while other owners contend.
    Bulk,
}

pub type QuotaReleases = [bool; Quota::Bulk as usize + 1];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    Pause,
    /// The next slot sends a spawn or an upgrade that the policy does not allow its owner.
    Output,
    Quota(Quota),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// Every known entry is executed.
    Idle,
    /// In its owner's run queue.
    Ready,
    /// Over a limit of its own; see [`ProcessRecord::is_throttled`].
    Throttled,
    /// Waiting for storage, a module or a worker.
    Waiting,
    /// It has a backlog that the policy does not let it execute now.
    Held(Hold),
}

/// The tentative block in which an entry arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TentativeSource {
    pub premise: Premise,
    pub received_at: Instant,
}

impl TentativeSource {
    pub fn height(&self) -> Height {
        self.premise.block.height
    }
}

/// Whether a worker executes tentative entries of a process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SpeculativeWorker {
    None,
    Running,
    /// It runs, and the certified entries wait for its fork.
    Awaited,
}

/// The checkpoints of one process, which are published in order.
pub struct CheckpointQueue {
    /// `None` while a task hashes a checkpoint.
    pub link: Option<ChainLink>,
    pub waiting: VecDeque<Process>,
    /// The meter and cascade of the slot of each checkpoint that is not published yet.
    pub causes: VecDeque<(Runaway, CascadeId)>,
    /// The meter of the last published one.
    pub last_runaway: Option<Runaway>,
    /// The checkpoint from which the state was restored.
    pub restored: Option<Parent>,
}

impl CheckpointQueue {
    pub fn new(link: ChainLink) -> Box<Self> {
        let (restored, (waiting, causes, last_runaway)) = (link.get_restored(), Default::default());
        Box::new(Self { link: Some(link), waiting, causes, last_runaway, restored })
    }
}

pub struct ProcessRecord {
    pub id: ProcessId,
    pub owner: OwnerKey,
    pub activity: Activity,
    /// The state at `next_slot - 1`, if it is in memory.
    pub snapshot: Option<Box<Snapshot>>,
    /// Successive continuations of `snapshot`, by entries that were not certified at the time.
    pub forks: VecDeque<SpeculativeFork>,
    /// The entries of tentative blocks that are not executed yet, in ascending slot order. Those that
    /// have been certified since are attested with the same premise as on the members that ran ahead.
    pub tentative: VecDeque<(TentativeSource, HashedEntry)>,
    pub worker: SpeculativeWorker,
    /// Whether `head_slot` and `head_hash`, and thus `snapshot`, come from a tentative entry.
    pub is_head_tentative: bool,
    /// The slot of the checkpoint from which `snapshot` was restored, or 0.
    pub origin_slot: Slot,
    /// The outbox of every earlier slot is scheduled or held by a channel.
    pub next_slot: Slot,
    /// The last slot known to be certified.
    pub head_slot: Slot,
    /// The log hash at `head_slot`, if a verified feed has shown it.
    pub head_hash: Option<Hash>,
    /// A lower bound of the height of `next_slot`, while there is a backlog.
    pub backlog_height: Height,
    /// When the backlog began.
    pub backlog_time: Instant,
    /// The slots up to this one do not yield as bulk traffic, because a third party waits for it.
    pub expedited_slot: Slot,
    /// The slots up to this one were in the log before this unit served the shard.
    pub recovered_slot: Slot,
    /// No later slot up to `head_slot` is a spawn or an upgrade.
    pub code_slot: Slot,
    /// No output rule holds the slots up to this one, because a message of it is already scheduled.
    pub scheduled_slot: Slot,
    /// Some of the backlog, in ascending slot order. The rest waits in the log.
    pub queue: VecDeque<HashedEntry>,
    /// The size of `queue` and of the entries lent to a worker.
    pub queued_bytes: usize,
    pub state_bytes: usize,
    pub unconfirmed_bytes: usize,
    /// The timer as of the last time that the process had no backlog.
    pub timer: Option<Timer>,
    /// What this unit's cursor in the log says about the process.
    pub logged_pending_work: Option<PendingWork>,
    /// `None` until the first checkpoint, and while `snapshot` is `None`.
    pub checkpoints: Option<Box<CheckpointQueue>>,
    /// The slot and time of the last fork that was kept for readers.
    pub last_fork: (Slot, Instant),
    pub write_position: WritePosition,
    /// Whether the next entries run on a worker.
    pub is_slow: bool,
    /// Whether a worker has some of its certified entries.
    pub is_on_worker: bool,
    /// Whether each quota has admitted its next slice, indexed by [`Quota`].
    pub quota_releases: QuotaReleases,
    /// The number of eviction scans that the state survives unused.
    pub eviction_credit: u8,
}

impl ProcessRecord {
    /// Returns the record of a process without a backlog, whose state is not in memory.
    pub fn new(id: ProcessId, owner: OwnerKey, head_slot: Slot) -> Self {
        Self {
            id,
            owner,
            activity: Activity::Idle,
            snapshot: None,
            forks: VecDeque::new(),
            tentative: VecDeque::new(),
            worker: SpeculativeWorker::None,
            is_head_tentative: false,
            origin_slot: 0,
            next_slot: head_slot + 1,
            head_slot,
            head_hash: None,
            backlog_height: 0,
            backlog_time: 0,
            expedited_slot: 0,
            recovered_slot: 0,
            code_slot: head_slot,
            scheduled_slot: 0,
            queue: VecDeque::new(),
            queued_bytes: 0,
            state_bytes: 0,
            unconfirmed_bytes: 0,
            timer: None,
            logged_pending_work: None,
            checkpoints: None,
            last_fork: (head_slot, 0),
            write_position: WritePosition::default(),
            is_slow: false,
            is_on_worker: false,
            quota_releases: QuotaReleases::default(),
            eviction_credit: 0,
        }
    }

    /// Returns the counted checkpoint from which the next slots follow.
    pub fn get_origin(&self) -> Option<Parent> {
        self.snapshot.as_ref()?.parent
    }

    /// Returns the state, unless it may follow from a void block.
    pub fn get_certified_snapshot(&self) -> Option<&Snapshot> {
        self.snapshot.as_deref().filter(|_| !self.is_head_tentative)
    }

    pub fn pop_tentative_entry(&mut self) -> Option<(TentativeSource, HashedEntry)> {
        let first = self.tentative.pop_front();
        if self.tentative.is_empty() {
            self.tentative = VecDeque::new();
        }
        first
    }

    /// Drops the tentative entries up to `last_slot`.
    pub fn drop_tentative_entries(&mut self, last_slot: Slot) {
        while self.tentative.front().is_some_and(|(_, entry)| entry.slot <= last_slot) {
            self.pop_tentative_entry();
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.next_slot <= self.head_slot
    }

    /// Returns the last slot before the queued entries; `next_slot - 1` if none is missing.
    pub fn get_gap_end(&self) -> Slot {
        self.queue.front().map_or(self.head_slot, |entry| entry.slot - 1)
    }

    /// Returns the certified log hash at [`Self::get_gap_end`], if it is known.
    pub fn get_gap_end_hash(&self) -> Option<Hash> {
        self.queue.front().map(|entry| entry.previous).or(self.head_hash)
    }

    /// Whether the state or the next entry has to come from storage.
    pub fn needs_load(&self) -> bool {
        self.snapshot.is_none() || self.next_slot <= self.get_gap_end()
    }

    pub fn is_throttled(&self) -> bool {
        self.unconfirmed_bytes >= MAX_UNCONFIRMED_BYTES
            || self
                .checkpoints
                .as_ref()
                .is_some_and(|queue| queue.waiting.len() >= MAX_WAITING_CHECKPOINTS)
    }

    pub fn is_held(&self) -> bool {
        matches!(self.activity, Activity::Held(_))
    }

    pub fn is_publishing_checkpoint(&self) -> bool {
        self.checkpoints
            .as_ref()
            .is_some_and(|queue| queue.link.as_ref().is_none_or(ChainLink::is_uploading))
    }

    /// Whether the record holds nothing that the process's next entry would not reveal.
    pub fn is_redundant(&self) -> bool {
        self.snapshot.is_none()
            && self.activity == Activity::Idle
            && self.unconfirmed_bytes == 0
            && self.timer.is_none()
            && self.logged_pending_work.is_none()
    }

    /// Returns the owner in the state or in the next entry. The process id commits to it.
    pub fn find_owner(&self) -> Option<PublicKey> {
        let spawned = self.snapshot.as_ref().and_then(|snapshot| snapshot.state.owner());
        spawned.or_else(|| Some(self.queue.front()?.message.spawn()?.owner))
    }
}
