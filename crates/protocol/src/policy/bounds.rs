//! The bounds on strangers that one signer has set, and how those of several combine.

use serde::Serialize;

use super::{DEFAULT_STRANGER_PAYLOAD_BYTES, Policy, Scope, StrangerBounds};
use crate::{ProcessId, PublicKey};

/// The stricter of two values is the lower one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bound {
    AtMost(u32),
    Unlimited,
    /// The signer's bound for all processes of the owner applies, or else the network's default.
    #[default]
    Inherited,
}

impl Bound {
    pub fn get_maximum(self) -> Option<u32> {
        match self {
            Self::AtMost(maximum) => Some(maximum),
            Self::Unlimited | Self::Inherited => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(into = "BoundsView")]
pub struct Bounds {
    pub max_payload_bytes: Bound,
    pub messages_per_second: Bound,
}

/// The JSON form of [`Bounds`]. A field without a value is unlimited unless `inherited` names it.
#[derive(Serialize)]
struct BoundsView {
    max_payload_bytes: Option<u32>,
    messages_per_second: Option<u32>,
    inherited: Vec<&'static str>,
}

impl From<Bounds> for BoundsView {
    fn from(Bounds { max_payload_bytes, messages_per_second }: Bounds) -> Self {
        let fields = [
            ("max_payload_bytes", max_payload_bytes),
            ("messages_per_second", messages_per_second),
        ];
        let inherited = fields.into_iter().filter(|(_, bound)| *bound == Bound::Inherited);
        Self {
            max_payload_bytes: max_payload_bytes.get_maximum(),
            messages_per_second: messages_per_second.get_maximum(),
            inherited: inherited.map(|(name, _)| name).collect(),
        }
    }
}

impl Bounds {
    /// Takes `omitted` for each field that `values` lacks.
    pub(super) fn new(values: StrangerBounds, omitted: Bound) -> Self {
        Self {
            max_payload_bytes: values.max_payload_bytes.map_or(omitted, Bound::AtMost),
            messages_per_second: values.messages_per_second.map_or(omitted, Bound::AtMost),
        }
    }

    /// Whether a field is not inherited.
    pub fn is_set(&self) -> bool {
        *self != Self::default()
    }

    /// Takes the inherited fields from `parent`.
    pub(super) fn inherit_from(self, parent: Self) -> Self {
        self.combine_fields(
            parent,
            |own, parent| if own == Bound::Inherited { parent } else { own },
        )
    }

    /// Returns the stricter value of each field.
    pub(super) fn intersect(self, other: Self) -> Self {
        self.combine_fields(other, Bound::min)
    }

    fn combine_fields(self, other: Self, combine: fn(Bound, Bound) -> Bound) -> Self {
        Self {
            max_payload_bytes: combine(self.max_payload_bytes, other.max_payload_bytes),
            messages_per_second: combine(self.messages_per_second, other.messages_per_second),
        }
    }
}

impl Policy {
    /// Returns the intersection of the administrator's and the owner's bounds for `process`, or without
    /// one for the processes of `owner` that have none of their own.
    pub fn get_stranger_bounds(&self, process: Option<ProcessId>, owner: PublicKey) -> Bounds {
        let get_bounds = |signer| {
            let rules = process.and_then(|process| self.processes.get(&(process, signer)));
            rules.map(|rules| rules.stranger_bounds).unwrap_or_default()
        };
        let (administrator_bounds, owner_bounds) = (self.find_owner(&owner))
            .map(|rules| (rules.administrator_stranger_bounds, rules.stranger_bounds))
            .unwrap_or_default();
        (get_bounds(self.administrator).inherit_from(administrator_bounds))
            .intersect(get_bounds(owner).inherit_from(owner_bounds))
    }

    /// Whether the bounds of a process of `owner` apply to `sender`.
    pub(super) fn is_stranger(&self, sender: &PublicKey, owner: &PublicKey) -> bool {
        *sender != self.get_holder(owner) || self.is_revoked(sender)
    }

    /// Returns why the bounds of `process` refuse a payload of `size` bytes from `sender`, if they do.
    pub(super) fn find_stranger_refusal(
        &self,
        (process, owner): (ProcessId, PublicKey),
        sender: &PublicKey,
        size: usize,
    ) -> Option<String> {
        let bounds = self.get_stranger_bounds(Some(process), owner);
        if bounds.messages_per_second == Bound::AtMost(0) {
            return Some(format!("process {process} accepts messages only from its owner"));
        }
        let limit = match bounds.max_payload_bytes {
            Bound::Inherited if !self.is_admitted_sender(sender) => DEFAULT_STRANGER_PAYLOAD_BYTES,
            bound => bound.get_maximum()?,
        };
        (size > limit as usize).then(|| {
            format!(
                "payload size in bytes is {size}, above the limit of {limit} that process \
                 {process} has for senders other than its owner"
            )
        })
    }

    /// Replaces the bounds that `signer` has for `scope` with the result of `change`.
    pub(super) fn change_bounds(
        &mut self,
        signer: PublicKey,
        scope: Scope,
        change: impl FnOnce(Bounds) -> Bounds,
    ) {
        let is_administrator = signer == self.administrator;
        match scope {
            Scope::Process(process) => self.update_process(process, signer, |rules| {
                rules.stranger_bounds = change(rules.stranger_bounds)
            }),
            Scope::Owner(owner) => self.update_owner(owner, |rules| {
                if signer != owner {
                    rules.administrator_stranger_bounds =
                        change(rules.administrator_stranger_bounds);
                    return;
                }
                // The administrator's bounds for its own key count as those of an owner.
                if is_administrator {
                    let earlier = std::mem::take(&mut rules.administrator_stranger_bounds);
                    rules.stranger_bounds = rules.stranger_bounds.intersect(earlier);
                }
                rules.stranger_bounds = change(rules.stranger_bounds);
            }),
        }
    }

    /// Removes the bounds that `signer` has for `scope`. The administrator removes those of all signers.
    pub(super) fn reset_bounds(&mut self, signer: PublicKey, scope: Scope) {
        let signers = match scope {
            _ if signer != self.administrator => vec![signer],
            Scope::Process(process) => self.list_signers(process),
            Scope::Owner(owner) => vec![signer, owner],
        };
        signers.into_iter().for_each(|key| self.change_bounds(key, scope, |_| Bounds::default()));
    }
}
