//! A holder that frees the checkpoints of one process, and the copy that replaces it or fills a backup.
//!
//! Every slot has a checkpoint. Holders decide independently, so there is one. It may gain or lose any
//! object at any time, which covers missed uploads, replays and rolled-back disks. No older checkpoint is
//! small enough to be kept for its size: keeping more only helps.

use stateright::{Model, Property};

/// Name of the property that a replay still reaches every slot after a collection or a copy.
pub const SLOTS_STAY_REPLAYABLE: &str = "no collection or copy makes a slot unreplayable";
/// Name of the property that the checkpoints at which restarts begin, now or later, are kept.
pub const RESTARTS_KEEP_THEIR_START: &str = "the last usable and the pending checkpoints are kept";
/// Name of the property that a refill waits only for checkpoints that holders keep.
pub const AWAITED_CHECKPOINTS_ARE_KEPT: &str = "a refill waits for no freed checkpoint";

const LATEST_CHECKPOINT_COUNT: usize = 2;

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A stored root supersedes others although it is not counted.
    UncountedRootSupersedes,
    /// A revoked checkpoint supersedes others.
    RevokedRootSupersedes,
    /// A state with a missing object supersedes others.
    PartialStateSupersedes,
    /// A checkpoint above the last counted one is freed.
    PendingRootIsFreed,
    /// An object that is put during a collection is freed by it.
    RecentPutIsFreed,
    /// A collection takes every state for recomputable.
    CollectionIgnoresLoss,
    /// A copy does.
    CopyIgnoresLoss,
    /// A refill waits for the parent of a retirement.
    RefillAwaitsRetiredParent,
}

/// The bounds of one check. Faults occur any number of times.
#[derive(Clone, Copy, Debug)]
pub struct RetentionModel {
    /// At most 4.
    pub slot_count: u8,
    /// Whether a false or abandoned checkpoint claims a retirement.
    pub is_false_root_retired: bool,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

/// A checkpoint's root. A false one is forged, or of a history that a recovery has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Root {
    slot: u8,
    is_false: bool,
}

/// A set of roots, in the order of their slots.
type Roots = u8;

impl Root {
    fn to_bit(self) -> Roots {
        1 << (2 * (self.slot - 1) + u8::from(self.is_false))
    }
}

const TRUE_ROOTS: Roots = 0x55;

fn list_roots(roots: Roots) -> impl DoubleEndedIterator<Item = Root> {
    let all = (0..8).map(|index| Root { slot: index / 2 + 1, is_false: index % 2 == 1 });
    all.filter(move |root| roots & root.to_bit() != 0)
}

/// Returns all roots up to `slot`.
fn build_prefix(slot: u8) -> Roots {
    ((1_u16 << (2 * slot)) - 1) as u8
}

fn get_last_slot(roots: Roots) -> u8 {
    list_roots(roots).next_back().map_or(0, |root| root.slot)
}

/// One state of the log and the holder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The slot in which the process retires, or 0.
    retired_slot: u8,
    /// The slot whose loss was accepted, or 0.
    lost_slot: u8,
    counted: Roots,
    revoked: Roots,
    stored: Roots,
    /// At most one of `stored`, which lacks an object.
    partial: Roots,
    /// What a running collection will free.
    garbage: Roots,
    /// History variable: the roots that a running collection must not free. A later fault empties it.
    required: Roots,
    /// History variable: a slot was lost during the collection, which equals a loss after it.
    has_later_loss: bool,
    /// History variables for the properties.
    has_lost_slot: bool,
    has_freed_start: bool,
    has_freed_awaited: bool,
}

impl State {
    fn list_usable(&self) -> Roots {
        self.stored & !self.partial & self.counted
    }

    /// Returns the slots whose true state a replay reaches, as their true roots.
    fn list_replayable(&self) -> Roots {
        let (starts, mut has_state) = (self.list_usable(), true);
        let is_reached = |root: &Root| {
            has_state = has_state && root.slot != self.lost_slot || starts & root.to_bit() != 0;
            has_state
        };
        list_roots(TRUE_ROOTS).filter(is_reached).map(Root::to_bit).sum()
    }

    fn retain_roots(&mut self, roots: Roots) {
        (self.stored, self.partial) = (self.stored & roots, self.partial & roots);
    }
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Put(Root),
    LoseRoot(Root),
    LoseInnerObject(Root),
    Count(Root),
    /// A conviction revokes the first false checkpoint and the later ones.
    Revoke,
    AcceptLoss(u8),
    /// A recovery keeps the log up to `last_slot`, and the new history retires in `retired_slot`.
    Recover {
        last_slot: u8,
        retired_slot: u8,
    },
    /// The replica that answers may lag, and lists the checkpoints up to this slot.
    BeginCollection(u8),
    EndCollection,
    /// A new holder, or a restored backup, takes the place of this one.
    ReplaceByCopy,
}

impl RetentionModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn is_retired(&self, state: &State, root: Root) -> bool {
        match root.is_false {
            true => self.is_false_root_retired,
            false => (1..=root.slot).contains(&state.retired_slot),
        }
    }

    /// The rule of `visit_kept_states`, for the stored ones of `listed`.
    fn select_kept(&self, state: &State, listed: Roots, lost_slot: u8) -> Roots {
        let is_complete = |root: Root| {
            state.partial & root.to_bit() == 0
                || self.has_mutation(Mutation::PartialStateSupersedes)
        };
        let (listed, mut kept) = (listed & state.stored, 0);
        let (mut latest_count, mut has_retired_state) = (0, false);
        for root in list_roots(listed).rev() {
            let is_retired = self.is_retired(state, root);
            if latest_count == LATEST_CHECKPOINT_COUNT || has_retired_state && !is_retired {
                break;
            }
            kept |= root.to_bit();
            latest_count += usize::from(is_complete(root));
            has_retired_state |= is_retired;
        }
        let mut kept_slot = 0;
        for root in list_roots(listed & !kept) {
            if kept_slot < lost_slot {
                kept |= root.to_bit();
                kept_slot = if is_complete(root) { root.slot } else { kept_slot };
            }
        }
        kept
    }

    /// Returns the roots for which a refill waits while a storage node is down.
    fn list_awaited(&self, state: &State) -> Roots {
        let last = list_roots(state.counted & state.stored).next_back();
        let is_superseded = last.is_some_and(|root| self.is_retired(state, root))
            && !self.has_mutation(Mutation::RefillAwaitsRetiredParent);
        let count = if is_superseded { 1 } else { LATEST_CHECKPOINT_COUNT };
        list_roots(state.counted).rev().take(count).map(Root::to_bit).sum()
    }

    fn begin_collection(&self, state: &mut State, last_slot: u8) {
        let listed = build_prefix(last_slot)
            & match self.mutation {
                Some(Mutation::UncountedRootSupersedes) => state.stored,
                Some(Mutation::RevokedRootSupersedes) => state.counted | state.revoked,
                _ => state.counted,
            };
        let ignores_loss = self.has_mutation(Mutation::CollectionIgnoresLoss);
        let mut kept = self.select_kept(state, listed, state.lost_slot * u8::from(!ignores_loss));
        if !self.has_mutation(Mutation::PendingRootIsFreed) {
            kept |= !build_prefix(get_last_slot(listed & state.stored));
        }
        (state.garbage, state.has_later_loss) = (state.stored & !kept, false);
        let start = list_roots(state.list_usable()).next_back().map_or(0, Root::to_bit);
        state.required = state.garbage & (start | !build_prefix(get_last_slot(state.counted)));
        state.has_freed_awaited |= state.garbage & self.list_awaited(state) != 0;
    }
}

impl Model for RetentionModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let build_state = |retired_slot| State { retired_slot, ..State::default() };
        (0..=self.slot_count).map(build_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for root in list_roots(build_prefix(self.slot_count)) {
            actions.extend([Put, LoseRoot, LoseInnerObject, Count].map(|step| step(root)));
        }
        actions.extend([Revoke, EndCollection, ReplaceByCopy]);
        for slot in 1..=self.slot_count {
            actions.extend([AcceptLoss(slot), BeginCollection(slot)]);
            let is_kept = (1..slot).contains(&state.retired_slot);
            let retired_slots = (0..=self.slot_count).filter(|other| match is_kept {
                true => *other == state.retired_slot,
                false => !(1..slot).contains(other),
            });
            actions.extend(
                retired_slots.map(|retired_slot| Recover { last_slot: slot - 1, retired_slot }),
            );
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let is_collecting = state.garbage != 0;
        match action {
            Action::Put(root) => {
                let bit = root.to_bit();
                (state.stored, state.partial) = (state.stored | bit, state.partial & !bit);
                if !self.has_mutation(Mutation::RecentPutIsFreed) {
                    state.garbage &= !bit;
                }
                state.required = (state.required | bit) & state.garbage;
            }
            // Damage during a collection equals damage after it, and a rollback restarts the node.
            Action::LoseRoot(_) | Action::LoseInnerObject(_) if is_collecting => return None,
            Action::LoseRoot(root) => state.retain_roots(!root.to_bit()),
            // The root of a retired process is its only object.
            Action::LoseInnerObject(root) => {
                (state.partial == 0 && !self.is_retired(&state, root)).then_some(())?;
                state.partial = state.stored & root.to_bit();
            }
            Action::Count(root) => {
                let has_false_parent = state.counted & !TRUE_ROOTS != 0;
                let is_next = root.slot == get_last_slot(state.counted) + 1;
                (is_next && (root.is_false || !has_false_parent)).then_some(())?;
                // Units store a checkpoint before they submit it.
                (state.garbage & root.to_bit() == 0).then_some(())?;
                state.counted |= root.to_bit();
                state.revoked &= !root.to_bit();
            }
            Action::Revoke => {
                state.revoked |= state.counted & !TRUE_ROOTS;
                state.counted &= TRUE_ROOTS;
                // Only that mutation reads it.
                state.revoked *= u8::from(self.has_mutation(Mutation::RevokedRootSupersedes));
            }
            Action::AcceptLoss(slot) => {
                (state.lost_slot == 0).then_some(())?;
                (state.lost_slot, state.has_later_loss) = (slot, is_collecting);
            }
            Action::Recover { last_slot, retired_slot } => {
                let kept = build_prefix(last_slot);
                let abandon =
                    |roots: Roots| roots & (kept | !TRUE_ROOTS) | (roots & !kept & TRUE_ROOTS) << 1;
                (state.stored, state.garbage) = (abandon(state.stored), abandon(state.garbage));
                (state.counted, state.revoked) = (state.counted & kept, state.revoked & kept);
                (state.partial, state.required) = (state.partial & kept, 0);
                state.lost_slot *= u8::from(state.lost_slot <= last_slot);
                state.retired_slot = retired_slot;
            }
            Action::BeginCollection(_) | Action::ReplaceByCopy if is_collecting => return None,
            Action::BeginCollection(last_slot) => self.begin_collection(&mut state, last_slot),
            Action::EndCollection => {
                state.retain_roots(!state.garbage);
                state.has_freed_start |= state.required != 0;
                state.garbage = 0;
            }
            Action::ReplaceByCopy => {
                let lost_slot =
                    state.lost_slot * u8::from(!self.has_mutation(Mutation::CopyIgnoresLoss));
                state.retain_roots(
                    self.select_kept(&state, state.counted, lost_slot) & !state.partial,
                );
            }
        }
        if matches!(action, Action::EndCollection | Action::ReplaceByCopy) && !state.has_later_loss
        {
            state.has_lost_slot |= state.list_replayable() != previous.list_replayable();
        }
        if state.garbage == 0 {
            (state.required, state.has_later_loss) = (0, false);
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SLOTS_STAY_REPLAYABLE, |_, state: &State| !state.has_lost_slot),
            Property::always(RESTARTS_KEEP_THEIR_START, |_, state: &State| !state.has_freed_start),
            Property::always(AWAITED_CHECKPOINTS_ARE_KEPT, |_, state: &State| {
                !state.has_freed_awaited
            }),
            Property::sometimes("a retirement frees a state after a loss", |_, state: &State| {
                state.lost_slot > 0
                    && !state.has_later_loss
                    && state.retired_slot > 0
                    && state.garbage & state.list_usable() & !build_prefix(state.lost_slot) != 0
            }),
        ]
    }
}
