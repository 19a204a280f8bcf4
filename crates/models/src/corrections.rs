//! The repair of one channel after compute units have colluded.
//!
//! The source sends messages with the sequence numbers 1, 2, 3, and the target's log admits only the
//! next number. Members of the source's committee that collude sign any delivery and cursor, until the
//! target's lane has their convictions. A scheduler may propose any attested message, as a correction
//! or not. Anyone may ask for a repair at any time, and the lane may void its uncertified slots.

use stateright::{Model, Property};

/// Name of the property that no true message has two slots.
pub const NO_REPETITION: &str = "no true message is repeated";
/// Name of the property that no slot is marked whose message the source has sent.
pub const NO_FALSE_MARK: &str = "no true message is marked as refuted";
/// Name of the property that the repair gives each true message a slot, and marks each false one.
pub const REPAIR_COMPLETES: &str = "the repair delivers all true messages and marks all false ones";
/// Name of the property that an honest scheduler does not lose its grant by proposing what it is sent.
pub const FORWARDING_IS_SAFE: &str = "no forwarded correction has an ordinary slot";
/// Name of the property that a repair is needed only after a threshold has colluded before the fence.
pub const NO_NEEDLESS_REPAIR: &str = "only an unfenced threshold displaces or hides a message";

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The log admits a correction whose message has an ordinary slot.
    NoLookup,
    /// The log admits a second correction of one message.
    NoCorrectionChannel,
    /// The log admits a correction whose number the channel has not reached.
    EarlyCorrection,
    /// The leader forwards a correction before the slot that displaces it is certified.
    UncertifiedLookup,
    /// The auditor asks only for the messages that were sent before the convictions.
    SingleRequest,
    /// A repair delivers only corrections, and leaves the other messages to the cursors.
    CorrectionsOnly,
    /// Every disputed message is marked, without a replay of its source.
    DisputeMarksMessage,
    /// A fraud proof marks the message that the convicted unit has signed.
    ProofMarksMessage,
    /// Every slot with the number of a false message is marked.
    NumberMarksMessages,
    /// Readers mark only the slots that exist at the last conviction, which precedes the fence.
    MarksPrecedeFence,
    /// A repair takes a message for delivered if the channel has passed its number.
    ConfirmByNumber,
    /// A repair skips the messages that the cursor has passed.
    RepairSkipsCursor,
    /// The auditor does not ask again for a message that a failover has lost.
    NoRepeatedRequest,
    /// The lane admits the attestations of convicted units.
    NoFence,
    /// The cursors of convicted units count.
    ConvictedCursor,
    /// The cursor of one member counts.
    SingleCursor,
    /// A cursor passes a message whose slot is not certified.
    UncertifiedCursor,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct CorrectionModel {
    /// Messages of the source, and the highest number of a false one.
    pub max_sequence: u8,
    /// Slots that colluders obtain.
    pub max_collusion_count: u8,
    /// How many of the three members collude. One can only convict itself.
    pub colluder_count: u8,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

/// A delivery. Its sequence number and content stand for its message id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Delivery {
    sequence: u8,
    /// It has the content that the source sends, now or later, with this number.
    is_true: bool,
    is_correction: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Slot {
    delivery: Delivery,
    has_colluding_attesters: bool,
}

/// One state of the channel.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    sent_count: u8,
    slots: Vec<Slot>,
    certified_count: usize,
    convicted_count: u8,
    /// The target's lane has the last conviction, and so refuses the colluders' attestations.
    is_fenced: bool,
    /// The value of `sent_count` at that time. It stays 0 unless a mutation needs it.
    fenced_sent_count: u8,
    /// The cursor that the committee continues from: the messages that it takes for delivered.
    confirmed_count: u8,
    /// The numbers of the true messages that the leader has forwarded as corrections, as bits.
    forwarded_mask: u32,
    collusion_count: u8,
    /// History variable: a threshold has signed a delivery or a cursor before the fence.
    has_colluded: bool,
    /// The slots at the last conviction. It stays `None` unless a mutation needs it.
    convicted_slot_count: Option<usize>,
    /// The corrections that a failover has lost, as bits. It stays 0 unless a mutation needs it.
    lost_mask: u32,
}

fn count_ordinary(slots: &[Slot]) -> u8 {
    slots.iter().filter(|slot| !slot.delivery.is_correction).count() as u8
}

impl State {
    fn count_true_slots(&self, sequence: u8) -> usize {
        let is_match = |slot: &&Slot| slot.delivery.is_true && slot.delivery.sequence == sequence;
        self.slots.iter().filter(is_match).count()
    }

    fn get_certified_sequence(&self) -> u8 {
        count_ordinary(&self.slots[..self.certified_count])
    }

    fn has_slot(&self, delivery: Delivery) -> bool {
        self.slots.iter().any(|slot| slot.delivery == delivery)
    }

    /// Returns whether a replay of the source yields `delivery`.
    fn is_sent(&self, delivery: Delivery) -> bool {
        delivery.is_true && delivery.sequence <= self.sent_count
    }

    fn is_forwarded(&self, sequence: u8) -> bool {
        self.forwarded_mask >> sequence & 1 == 1
    }
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Send,
    /// A scheduler proposes an honest committee's attestation, which may have been signed long before.
    Propose(Delivery),
    Confirm,
    Collude(Delivery),
    ForgeCursor,
    /// One colluder is convicted, for a lie or on purpose.
    Convict,
    Fence,
    /// The leader looks up a true message that a committee has attested again.
    Forward(u8),
    Certify,
    RollBack,
    /// The scheduler loses the corrections that it was sent.
    Failover,
}

impl CorrectionModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn admit_slot(&self, state: &mut State, slot: Slot) -> Option<()> {
        let (delivery, last_sequence) = (slot.delivery, count_ordinary(&state.slots));
        let is_admissible = if delivery.is_correction {
            (delivery.sequence <= last_sequence || self.has_mutation(Mutation::EarlyCorrection))
                && (!state.has_slot(delivery) || self.has_mutation(Mutation::NoCorrectionChannel))
                && (!state.has_slot(Delivery { is_correction: false, ..delivery })
                    || self.has_mutation(Mutation::NoLookup))
        } else {
            delivery.sequence == last_sequence + 1
        };
        is_admissible.then(|| state.slots.push(slot))
    }

    /// Returns the slots that a reader derives to be refuted.
    fn list_marked_slots(&self, state: &State) -> impl Iterator<Item = Slot> {
        let is_disputed = |slot: &Slot| slot.has_colluding_attesters && state.convicted_count >= 2;
        let is_refuted = move |slot: &Slot| is_disputed(slot) && !state.is_sent(slot.delivery);
        let is_marked = move |slot: &Slot| match self.mutation {
            Some(Mutation::DisputeMarksMessage) => is_disputed(slot),
            // A unit can convict itself with any message of its committee.
            Some(Mutation::ProofMarksMessage) => state.convicted_count > 0,
            Some(Mutation::NumberMarksMessages) => (state.slots.iter()).any(|other| {
                is_refuted(other) && other.delivery.sequence == slot.delivery.sequence
            }),
            _ => is_refuted(slot),
        };
        let slot_count = state.convicted_slot_count.unwrap_or(usize::MAX);
        state.slots.iter().copied().take(slot_count).filter(is_marked)
    }

    /// Returns the steps of the honest committee, leader and scheduler, with an auditor's requests.
    fn list_honest_steps(&self, state: &State) -> Vec<Action> {
        let propose = |sequence, is_correction| {
            Action::Propose(Delivery { sequence, is_true: true, is_correction })
        };
        let mut steps = vec![Action::Convict, Action::Fence, Action::Send, Action::Certify];
        steps.push(Action::Confirm);
        steps.extend(
            (state.confirmed_count + 1..=state.sent_count).map(|next| propose(next, false)),
        );
        let last_requested = match self.has_mutation(Mutation::SingleRequest) {
            true => state.fenced_sent_count,
            false => state.sent_count,
        };
        let last_skipped = match self.mutation {
            Some(Mutation::ConfirmByNumber) => count_ordinary(&state.slots),
            Some(Mutation::RepairSkipsCursor) => state.confirmed_count,
            _ => 0,
        };
        let is_requested =
            |next: &u8| state.count_true_slots(*next) == 0 && state.lost_mask >> next & 1 == 0;
        for sequence in (last_skipped + 1..=last_requested).filter(is_requested) {
            steps.push(Action::Forward(sequence));
            if state.is_forwarded(sequence) || !self.has_mutation(Mutation::CorrectionsOnly) {
                steps.push(propose(sequence, state.is_forwarded(sequence)));
            }
        }
        steps
    }

    /// Runs the repair and the source to their end, without further faults.
    fn can_repair(&self, state: &State) -> bool {
        let mut state = state.clone();
        while let Some(next) = (self.list_honest_steps(&state).into_iter())
            .find_map(|action| self.next_state(&state, action))
        {
            state = next;
        }
        (1..=self.max_sequence).all(|sequence| state.count_true_slots(sequence) > 0)
            && state.slots.iter().all(|slot| {
                slot.delivery.is_true || self.list_marked_slots(&state).any(|other| other == *slot)
            })
    }

    fn list_collusions(&self, state: &State, actions: &mut Vec<Action>) {
        let has_threshold = self.colluder_count >= 2;
        if (has_threshold || self.has_mutation(Mutation::SingleCursor))
            && (!state.is_fenced || self.has_mutation(Mutation::ConvictedCursor))
        {
            actions.push(Action::ForgeCursor);
        }
        if !has_threshold
            || state.is_fenced && !self.has_mutation(Mutation::NoFence)
            || state.collusion_count == self.max_collusion_count
        {
            return;
        }
        for sequence in 1..=self.max_sequence {
            for (is_true, is_correction) in
                [(false, false), (false, true), (true, false), (true, true)]
            {
                actions.push(Action::Collude(Delivery { sequence, is_true, is_correction }));
            }
        }
    }
}

impl Model for CorrectionModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Send, Action::Confirm, Action::Convict, Action::Fence]);
        actions.extend([Action::Certify, Action::RollBack, Action::Failover]);
        self.list_collusions(state, actions);
        // A second copy would only repeat the counterexample.
        for sequence in (1..=state.sent_count).filter(|next| state.count_true_slots(*next) < 2) {
            actions.push(Action::Forward(sequence));
            actions.extend([false, true].map(|is_correction| {
                Action::Propose(Delivery { sequence, is_true: true, is_correction })
            }));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        // Only certified slots count, except under `mutation`.
        let get_last_sequence = |mutation| match self.has_mutation(mutation) {
            true => count_ordinary(&previous.slots),
            false => previous.get_certified_sequence(),
        };
        match action {
            Action::Send => state.sent_count = self.max_sequence.min(state.sent_count + 1),
            Action::Propose(delivery) => {
                self.admit_slot(&mut state, Slot { delivery, has_colluding_attesters: false })?
            }
            Action::Confirm => {
                let last_sequence = get_last_sequence(Mutation::UncertifiedCursor);
                state.confirmed_count =
                    state.confirmed_count.max(last_sequence.min(state.sent_count))
            }
            Action::Collude(delivery) => {
                self.admit_slot(&mut state, Slot { delivery, has_colluding_attesters: true })?;
                state.collusion_count += 1;
            }
            Action::ForgeCursor => state.confirmed_count = state.sent_count,
            Action::Convict => {
                (state.convicted_count < self.colluder_count).then_some(())?;
                state.convicted_count += 1;
                state.convicted_slot_count =
                    self.has_mutation(Mutation::MarksPrecedeFence).then_some(state.slots.len());
            }
            Action::Fence => {
                (state.convicted_count == self.colluder_count && !state.is_fenced).then_some(())?;
                state.is_fenced = true;
                if self.has_mutation(Mutation::SingleRequest) {
                    state.fenced_sent_count = state.sent_count;
                }
            }
            Action::Forward(sequence) => {
                let last_sequence = get_last_sequence(Mutation::UncertifiedLookup);
                let is_displaced =
                    sequence <= last_sequence && state.count_true_slots(sequence) == 0;
                state.forwarded_mask |= u32::from(is_displaced) << sequence;
            }
            Action::Certify => state.certified_count = state.slots.len(),
            Action::RollBack => state.slots.truncate(state.certified_count),
            Action::Failover => {
                let forwarded_mask = std::mem::take(&mut state.forwarded_mask);
                if self.has_mutation(Mutation::NoRepeatedRequest) {
                    state.lost_mask |= forwarded_mask;
                }
            }
        }
        (state != *previous).then_some(())?;
        state.has_colluded |= matches!(action, Action::Collude(_) | Action::ForgeCursor)
            && self.colluder_count >= 2
            && !state.is_fenced;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NO_REPETITION, |model: &Self, state: &State| {
                (1..=model.max_sequence).all(|sequence| state.count_true_slots(sequence) <= 1)
            }),
            Property::always(NO_FALSE_MARK, |model: &Self, state: &State| {
                !model.list_marked_slots(state).any(|slot| state.is_sent(slot.delivery))
            }),
            Property::always(NO_NEEDLESS_REPAIR, |_, state: &State| {
                state.has_colluded
                    || state.slots.iter().all(|slot| state.is_sent(slot.delivery))
                        && state.confirmed_count <= state.get_certified_sequence()
            }),
            Property::always(REPAIR_COMPLETES, |model: &Self, state: &State| {
                model.can_repair(state)
            }),
            Property::always(FORWARDING_IS_SAFE, |_, state: &State| {
                !state.slots.iter().any(|Slot { delivery, .. }| {
                    delivery.is_true
                        && !delivery.is_correction
                        && state.is_forwarded(delivery.sequence)
                })
            }),
        ];
        if self.colluder_count > 1 {
            properties.push(Property::sometimes(
                "an honest committee corrects a message",
                |model: &Self, state: &State| {
                    state.collusion_count == 1
                        && model.list_marked_slots(state).next().is_some()
                        && (state.slots.iter()).any(|slot| {
                            slot.delivery.is_correction && !slot.has_colluding_attesters
                        })
                },
            ));
        }
        properties
    }
}
