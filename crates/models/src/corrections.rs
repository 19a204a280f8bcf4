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
}

fn count_ordinary(slots: &[Slot]) -> u8 {
    slots.iter().filter(|slot| !slot.delivery.is_correction).count() as u8
}

impl State {
    fn count_true_slots(&self, sequence: u8) -> usize {
        let is_match = |slot: &&Slot| slot.delivery.is_true && slot.delivery.sequence == sequence;
        self.slots.iter().filter(is_match).count()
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

    /// Returns what a reader derives about `slot`.
    fn is_marked(&self, state: &State, slot: &Slot) -> bool {
        let is_disputed = slot.has_colluding_attesters && state.convicted_count >= 2;
        is_disputed
            && (!state.is_sent(slot.delivery) || self.has_mutation(Mutation::DisputeMarksMessage))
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
        for sequence in (1..=last_requested).filter(|next| state.count_true_slots(*next) == 0) {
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
            && state.slots.iter().all(|slot| slot.delivery.is_true || self.is_marked(&state, slot))
    }

    fn list_collusions(&self, state: &State, actions: &mut Vec<Action>) {
        if self.colluder_count < 2 || state.is_fenced {
            return;
        }
        actions.push(Action::ForgeCursor);
        if state.collusion_count == self.max_collusion_count {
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
        actions.extend([Action::Certify, Action::RollBack]);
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
        let certified_sequence = count_ordinary(&state.slots[..state.certified_count]);
        match action {
            Action::Send => state.sent_count = self.max_sequence.min(state.sent_count + 1),
            Action::Propose(delivery) => {
                self.admit_slot(&mut state, Slot { delivery, has_colluding_attesters: false })?
            }
            Action::Confirm => {
                state.confirmed_count =
                    state.confirmed_count.max(certified_sequence.min(state.sent_count))
            }
            Action::Collude(delivery) => {
                self.admit_slot(&mut state, Slot { delivery, has_colluding_attesters: true })?;
                state.collusion_count += 1;
            }
            Action::ForgeCursor => state.confirmed_count = state.sent_count,
            Action::Convict => {
                state.convicted_count = self.colluder_count.min(state.convicted_count + 1)
            }
            Action::Fence => {
                (state.convicted_count == self.colluder_count && !state.is_fenced).then_some(())?;
                state.is_fenced = true;
                if self.has_mutation(Mutation::SingleRequest) {
                    state.fenced_sent_count = state.sent_count;
                }
            }
            Action::Forward(sequence) => {
                let last_sequence = match self.has_mutation(Mutation::UncertifiedLookup) {
                    true => count_ordinary(&state.slots),
                    false => certified_sequence,
                };
                let is_displaced =
                    sequence <= last_sequence && state.count_true_slots(sequence) == 0;
                state.forwarded_mask |= u32::from(is_displaced) << sequence;
            }
            Action::Certify => state.certified_count = state.slots.len(),
            Action::RollBack => state.slots.truncate(state.certified_count),
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NO_REPETITION, |model: &Self, state: &State| {
                (1..=model.max_sequence).all(|sequence| state.count_true_slots(sequence) <= 1)
            }),
            Property::always(NO_FALSE_MARK, |model: &Self, state: &State| {
                let mut slots = state.slots.iter();
                !slots.any(|slot| model.is_marked(state, slot) && state.is_sent(slot.delivery))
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
                        && state.slots.iter().any(|slot| model.is_marked(state, slot))
                        && (state.slots.iter()).any(|slot| {
                            slot.delivery.is_correction && !slot.has_colluding_attesters
                        })
                },
            ));
        }
        properties
    }
}
