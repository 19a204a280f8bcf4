//! Rules about owners: pauses, throttles, limits and admission. They are part of the registry.
//!
//! The policy only delays or refuses. No log, state root or proof depends on it, so each node applies
//! the latest version that it knows, and replicas and verifiers do not check it.

mod bounds;
mod bucket;
mod client_limiter;
mod command;
mod contention;
mod pause_periods;
mod permissions;
mod record_limiter;
mod rotation;
mod transfer;
mod update;
mod usage;
mod view;

pub use bounds::{Bound, Bounds};
pub use bucket::TokenBucket;
pub use client_limiter::ClientLimiter;
pub use command::*;
pub use contention::ContentionMeter;
use imbl::{OrdMap, OrdSet};
pub use record_limiter::{RecordLimiter, verify_ownership};
pub use transfer::MAX_RECEIVED_OWNER_COUNT;
pub use usage::*;
pub use view::{OwnerView, PolicyView};

use crate::{
    Action, Body, ClientMessage, Controller, Genesis, ProcessId, PublicKey, RegistryVersion,
    Result, Signature, ensure, limits::check_limit,
};

/// What one owner's processes may send in one cascade before it is throttled: 655,360 messages
/// without payload. Sizes here are those of [`crate::Message::estimate_size`].
pub const DEFAULT_MAX_CASCADE_BYTES: u64 = 160 << 20;
/// What all throttled runaways of one owner send in the whole network: 159 GB in a week.
pub const THROTTLED_BYTES_PER_SECOND: u64 = 256 << 10;
/// The rate of one owner's bulk traffic in a lane while other owners are busy: 4,096 small messages.
pub const BULK_BYTES_PER_SECOND: u64 = 1 << 20;
/// In a closed network, the largest payload of a key that is not admitted, unless the owner sets bounds.
pub const DEFAULT_STRANGER_PAYLOAD_BYTES: u32 = 16 << 10;
/// Likewise, what all those keys together send to one owner's processes in one shard.
pub const DEFAULT_STRANGER_BYTES_PER_SECOND: u64 = 64 << 10;
/// Policy commands of keys other than the administrator's that have no rate limit, in total and of one
/// key. Each is a registry record, and a published fraud proof holds all records.
pub const UNPACED_OWNER_COMMAND_COUNT: u64 = 20_000;
pub const UNPACED_COMMAND_COUNT_PER_OWNER: u64 = 2_000;

/// What the registry says about one key.
#[derive(Clone, Debug, Default)]
pub struct OwnerPolicy {
    pub is_admitted: bool,
    /// The administrator has withdrawn the admission, or this key has been replaced as the administrator's.
    pub is_revoked: bool,
    pub is_paused_by_owner: bool,
    pub is_paused_by_administrator: bool,
    pub limits: OwnerLimits,
    /// What this key has set for all of its processes.
    pub stranger_bounds: Bounds,
    pub administrator_stranger_bounds: Bounds,
    pub runaways: OrdSet<Runaway>,
    pub module_count: u64,
    /// From the last [`Usage::Processes`].
    pub process_count: u64,
    pub shard_count: u16,
    /// The `sequence` of this key's next command.
    pub command_count: u64,
    /// The key that has this owner's rights since a transfer. It has no successor itself.
    successor: Option<PublicKey>,
    /// The owners whose `successor` is this key.
    held_owners: OrdSet<PublicKey>,
    /// The `held_owners` of this key when it was replaced.
    former_owners: OrdSet<PublicKey>,
    /// The keys that have ever held this owner, and the owners that this key has ever held.
    linked_keys: OrdSet<PublicKey>,
    /// The transfers that have moved this owner. It prevents the replay of an acceptance.
    transfer_count: u64,
    /// A transfer that neither its recipient nor the administrator signed has moved this owner.
    has_unaccepted_transfer: bool,
    /// It never falls, so a transfer that it has made fail cannot apply later.
    received_owner_count: u64,
    /// The processes that this key has paused one by one, and not yet resumed.
    paused_process_count: u64,
    last_signature: Option<Signature>,
    last_command_version: RegistryVersion,
    /// The last version at which this key may have gained a permission.
    permission_version: RegistryVersion,
}

impl OwnerPolicy {
    pub fn is_at_process_limit(&self) -> bool {
        self.limits.max_processes.is_some_and(|limit| self.process_count >= limit)
    }

    /// Returns the part of `limits.bytes_per_second` that each shard with processes of the owner gets.
    pub fn get_shard_rate(&self) -> Option<u64> {
        Some(self.limits.bytes_per_second?.div_ceil(self.shard_count.max(1).into()))
    }

    /// Whether compute units report the number of the owner's processes.
    pub fn needs_process_count(&self) -> bool {
        self.limits.max_processes.is_some() || self.limits.bytes_per_second.is_some()
    }
}

/// What one signer has set for one process. It applies if the signer is the process's owner or the
/// administrator, which the registry, holding no process, cannot check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProcessPolicy {
    pub is_paused: bool,
    pub stranger_bounds: Bounds,
}

/// The payload of a controller's operation during the administrator's pause.
const MAX_PAUSED_PAYLOAD_BYTES: usize = 1 << 10;

/// A pause that applies to a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pause {
    pub scope: Scope,
    pub is_by_administrator: bool,
}

impl std::fmt::Display for Pause {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let signer = if self.is_by_administrator { "the administrator" } else { "the owner" };
        match self.scope {
            Scope::Process(_) => write!(formatter, "{} is paused by {signer}", self.scope),
            Scope::Owner(_) => {
                write!(formatter, "the processes of {} are paused by {signer}", self.scope)
            }
        }
    }
}

/// Clones are cheap.
#[derive(Clone, Debug)]
pub struct Policy {
    administrator: PublicKey,
    version: RegistryVersion,
    is_closed: bool,
    /// Whether keys that the registry does not list may own processes.
    has_been_open: bool,
    has_revocations: bool,
    owners: OrdMap<PublicKey, OwnerPolicy>,
    /// By process and signer.
    processes: OrdMap<(ProcessId, PublicKey), ProcessPolicy>,
    pause_periods: pause_periods::PausePeriods,
    owner_command_count: u64,
    /// The owners that have a pause, a limit, a bound or a runaway.
    restricted_owners: OrdSet<PublicKey>,
    /// The last version at which all keys may have gained a permission.
    permission_version: RegistryVersion,
    /// The last version at which the administrator resumed a process, whose owner the registry lacks.
    resumption_version: RegistryVersion,
}

impl Policy {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let admitted = OwnerPolicy { is_admitted: true, ..OwnerPolicy::default() };
        let admitted_keys = genesis.admitted_keys.iter().flatten();
        Self {
            administrator: genesis.administrator,
            version: 0,
            is_closed: genesis.admitted_keys.is_some(),
            has_been_open: genesis.admitted_keys.is_none(),
            has_revocations: false,
            owners: admitted_keys.map(|key| (*key, admitted.clone())).collect(),
            processes: OrdMap::new(),
            pause_periods: OrdMap::new(),
            owner_command_count: 0,
            restricted_owners: OrdSet::new(),
            permission_version: 0,
            resumption_version: 0,
        }
    }

    /// The last registry version that changed a rule.
    pub fn version(&self) -> RegistryVersion {
        self.version
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Whether any existing process may be subject to a pause, a limit, a bound or a throttle, or have
    /// an owner that is not admitted.
    pub fn has_restrictions(&self) -> bool {
        !(self.restricted_owners.is_empty() && self.processes.is_empty())
            || (self.is_closed && (self.has_been_open || self.has_revocations))
    }

    pub fn owners(&self) -> impl Iterator<Item = (&PublicKey, &OwnerPolicy)> {
        self.owners.iter()
    }

    /// Iterates over each process with rules of its own, their signer, and the rules.
    pub fn processes(&self) -> impl Iterator<Item = (ProcessId, PublicKey, ProcessPolicy)> {
        self.processes.iter().map(|((process, signer), policy)| (*process, *signer, *policy))
    }

    pub fn find_owner(&self, owner: &PublicKey) -> Option<&OwnerPolicy> {
        self.owners.get(owner)
    }

    fn list_signers(&self, process: ProcessId) -> Vec<PublicKey> {
        let keys = (process, PublicKey([0; 32]))..=(process, PublicKey([u8::MAX; 32]));
        self.processes.range(keys).map(|((_, signer), _)| *signer).collect()
    }

    /// Returns the `sequence` of the next command of `signer`.
    pub fn get_next_sequence(&self, signer: &PublicKey) -> u64 {
        self.find_owner(signer).map_or(0, |policy| policy.command_count)
    }

    pub fn get_max_cascade_bytes(&self, owner: &PublicKey) -> u64 {
        let limit = self.find_owner(owner).and_then(|policy| policy.limits.max_cascade_bytes);
        limit.unwrap_or(DEFAULT_MAX_CASCADE_BYTES)
    }

    /// Whether `key` and its processes may add code and processes.
    pub fn is_admitted(&self, key: &PublicKey) -> bool {
        !self.is_closed
            || *key == self.administrator
            || self.find_owner(key).is_some_and(|policy| policy.is_admitted)
    }

    /// Like [`Self::is_admitted`], for the sender of a message. A replaced key's admission is its processes'.
    fn is_admitted_sender(&self, key: &PublicKey) -> bool {
        !self.is_closed || (self.is_admitted(key) && !self.is_revoked(key))
    }

    /// Whether `key` has only the rights of a stranger, even to what it owns or controls.
    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        self.has_revocations
            && *key != self.administrator
            && self
                .find_owner(key)
                .is_some_and(|policy| policy.is_revoked || policy.successor.is_some())
    }

    /// Whether [`Self::check_message`] can refuse any message, or a bound can limit its rate.
    fn has_message_rules(&self) -> bool {
        self.is_closed || self.has_revocations || self.has_restrictions()
    }

    /// Whether [`Self::is_output_held`] is true for any message of `owner`.
    pub fn has_output_rules(&self, owner: &PublicKey) -> bool {
        !self.is_admitted(owner)
            || self.find_owner(owner).is_some_and(OwnerPolicy::is_at_process_limit)
    }

    /// Whether a process of `owner` must wait before a slot that sends `body`.
    pub fn is_output_held(&self, owner: &PublicKey, body: &Body) -> bool {
        match body.spawn() {
            Some(_) => self.has_output_rules(owner),
            // The policy has already applied to the sender of the original.
            None if body.deferral().is_some() => false,
            None => !self.is_admitted(owner) && self.can_replace_code(body),
        }
    }

    /// Whether `body` is an upgrade, or passes the right to upgrade to anyone but an admitted key.
    fn can_replace_code(&self, body: &Body) -> bool {
        match body.action() {
            Action::Upgrade(_) | Action::SetController(Some(Controller::Process(_))) => true,
            Action::SetController(Some(Controller::Key(key))) => !self.is_admitted(key),
            _ => false,
        }
    }

    /// Like [`Self::find_pause`], and quick in a network without rules.
    #[inline]
    pub fn is_paused(&self, process: ProcessId, owner: Option<PublicKey>) -> bool {
        self.has_restrictions() && self.find_pause(process, owner).is_some()
    }

    /// Returns a pause of `process`, the administrator's first. `owner` is `None` if it is not known.
    pub fn find_pause(&self, process: ProcessId, owner: Option<PublicKey>) -> Option<Pause> {
        let find_process_pause = |signer, is_by_administrator| {
            let pause = Pause { scope: Scope::Process(process), is_by_administrator };
            self.processes.get(&(process, signer))?.is_paused.then_some(pause)
        };
        let pauses = [
            find_process_pause(self.administrator, true),
            owner.and_then(|owner| self.find_owner_pause(owner)),
            owner.and_then(|owner| find_process_pause(owner, false)),
        ];
        pauses.into_iter().flatten().min_by_key(|pause| !pause.is_by_administrator)
    }

    /// Returns the pause of all processes of `owner`, the administrator's first.
    pub fn find_owner_pause(&self, owner: PublicKey) -> Option<Pause> {
        let policy = self.find_owner(&owner)?;
        let is_by_administrator = policy.is_paused_by_administrator;
        (is_by_administrator || policy.is_paused_by_owner)
            .then_some(Pause { scope: Scope::Owner(owner), is_by_administrator })
    }

    /// Returns why the outbox and the timer of `process` may be waiting, if a rule can hold them.
    pub fn describe_hold(&self, process: ProcessId, owner: PublicKey) -> Option<String> {
        let pause = self.find_pause(process, Some(owner));
        pause.map(|pause| pause.to_string()).or_else(|| self.describe_owner_hold(owner))
    }

    /// Like [`Self::describe_hold`], for the rules that apply to all processes of `owner`.
    pub fn describe_owner_hold(&self, owner: PublicKey) -> Option<String> {
        if let Some(pause) = self.find_owner_pause(owner) {
            return Some(pause.to_string());
        }
        if !self.is_admitted(&owner) {
            return Some(format!(
                "the processes of owner {owner} wait before a slot that spawns, upgrades or passes on \
                 control, because {}",
                describe_unadmitted_key(owner)
            ));
        }
        let policy = self.find_owner(&owner)?;
        if let Some(runaway) = policy.runaways.get_min() {
            return Some(format!(
                "the runaways of owner {owner} are throttled to {THROTTLED_BYTES_PER_SECOND} bytes \
                 per second, because {runaway} passed {} bytes; `veract policy unthrottle` lifts that",
                self.get_max_cascade_bytes(&owner)
            ));
        }
        let rate_limit = policy.limits.bytes_per_second.map(|rate| {
            format!("the administrator limits owner {owner} to {rate} bytes per second")
        });
        describe_process_limit(owner, policy, 0).or(rate_limit)
    }

    /// Checks that `owner`, or an anonymous client, may add a module.
    pub fn check_upload(&self, owner: Option<PublicKey>) -> Result<()> {
        let Some(owner) = owner else {
            ensure!(
                !self.is_closed,
                Unauthorized,
                "the network is closed, so an upload must be signed by an admitted key"
            );
            return Ok(());
        };
        self.check_unreplaced(owner)?;
        ensure!(self.is_admitted(&owner), Unauthorized, "{}", describe_unadmitted_key(owner));
        let Some(policy) = self.find_owner(&owner) else { return Ok(()) };
        let limit = policy.limits.max_modules.unwrap_or(u64::MAX);
        check_limit(&format!("module count of owner {owner}"), policy.module_count + 1, limit)
    }

    /// Checks the rules for `message` that do not depend on time. `owner` owns its target, and is the
    /// sender of a spawn. It has at least `process_count` processes.
    pub fn check_message(
        &self,
        message: &ClientMessage,
        owner: PublicKey,
        process_count: u64,
    ) -> Result<()> {
        let ClientMessage { sender, target, body, .. } = message;
        let find_spawn_refusal = || match self.is_admitted(sender) {
            true => describe_process_limit(owner, self.find_owner(&owner)?, process_count),
            false => Some(describe_unadmitted_key(*sender)),
        };
        // An admitted owner may choose a controller that has no admission of its own.
        let may_replace_code = || self.is_admitted(sender) || self.is_admitted(&owner);
        // A pause is the time to fix the code, but an owner must not fill the log past the administrator's.
        let is_exempt = |pause: &Pause| {
            body.is_control()
                && !target.is_immutable()
                && (!pause.is_by_administrator || body.payload.len() <= MAX_PAUSED_PAYLOAD_BYTES)
        };
        let refusal = match self.find_pause(*target, Some(owner)).filter(|pause| !is_exempt(pause))
        {
            Some(pause) => Some(pause.to_string()),
            None if (body.spawn().is_some() || body.is_control())
                && self.is_revoked(sender)
                && !self.is_control_hand_over(message) =>
            {
                Some(self.describe_revoked_key(*sender))
            }
            None if body.spawn().is_some() => find_spawn_refusal(),
            None if self.can_replace_code(body) && !may_replace_code() => {
                Some(describe_unadmitted_key(*sender))
            }
            None if self.is_stranger(sender, &owner) => {
                self.find_stranger_refusal((*target, owner), sender, body.count_variable_bytes())
            }
            None => None,
        };
        refusal.map_or(Ok(()), |cause| Err(crate::Error::Refused(cause)))
    }
}

fn describe_unadmitted_key(key: PublicKey) -> String {
    format!(
        "key {key} is not admitted to this closed network; its administrator can run `veract \
         policy admit {key}`"
    )
}

/// Returns `None` unless `policy` or `process_count` shows that `owner` may have no more processes.
fn describe_process_limit(
    owner: PublicKey,
    policy: &OwnerPolicy,
    process_count: u64,
) -> Option<String> {
    let limit = policy.limits.max_processes?;
    (policy.process_count.max(process_count) >= limit).then(|| {
        format!("owner {owner} has reached the administrator's limit of {limit} processes")
    })
}
