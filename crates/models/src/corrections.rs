//! The repair of one channel after compute units have colluded.
//!
//! The source sends messages with the sequence numbers 1, 2, 3, and the target's log admits only the
//! next number. Members of the source's committee that collude sign any delivery, correction and
//! cursor. Their attestations stay in the network for ever. After the convictions an honest
//! committee replays the source, and may restart at any time. The target's log is final here, since
//! [`crate::premises`] covers rollbacks.

use stateright::{Model, Property};

/// Name of the property that no true message has two slots.
pub const NO_REPETITION: &str = "no true message is repeated";
/// Name of the property that no slot is marked whose message the source had sent.
pub const NO_FALSE_MARK: &str = "no true message is marked as refuted";
/// Name of the property that the repair gives each true message a slot, and marks each false one.
pub const REPAIR_COMPLETES: &str = "the repair delivers all true messages and marks all false ones";

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The log admits a correction whose message id it has.
    NoIdCheck,
    /// The log admits a correction whose number the channel has not reached.
    EarlyCorrection,
    /// The mark of a correction is part of its message id.
    MarkChangesId,
    /// The committee reads the target's log before that log refuses the convicted units.
    NoFence,
    /// Deliveries are confirmed by their number everywhere.
    ConfirmByNumber,
    /// The range has only numbers that the source has used.
    RangeEndsAtSource,
    /// Only the committee's memory holds the range.
    RangeNotStored,
    /// Messages of the range are not resent if an unconvicted member's cursor has passed them.
    CursorSkipsRange,
    /// Messages above the channel's last number are not resent if such a cursor has passed them.
    CursorHidesMessages,
    /// A fraud proof marks the message that the convicted unit has signed.
    ProofMarksMessage,
    /// Every slot with a number of the range is marked.
    RangeMarksMessages,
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
    is_marked: bool,
    /// History variable: the source had sent this message when it got the slot.
    was_sent: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Collusion,
    /// The registry has convictions that leave no colluding threshold.
    Convicted,
    /// The committee has compared the target's log with its replay.
    Repairing,
}

/// One state of the channel.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    sent_count: u8,
    slots: Vec<Slot>,
    phase: Phase,
    /// The target's lane has a certified block with the registry version of the convictions.
    is_fenced: bool,
    /// The first and last number that holds a message which the source did not send.
    range: Option<(u8, u8)>,
    /// The cursor of the unconvicted member, and then of the new committee: the confirmed messages.
    confirmed_count: u8,
    collusion_count: u8,
}

impl State {
    fn get_last_sequence(&self) -> u8 {
        self.slots.iter().filter(|slot| !slot.delivery.is_correction).count() as u8
    }

    fn count_true_slots(&self, sequence: u8) -> usize {
        let is_match = |slot: &&Slot| slot.delivery.is_true && slot.delivery.sequence == sequence;
        self.slots.iter().filter(is_match).count()
    }

    fn is_in_range(&self, sequence: u8) -> bool {
        self.range.is_some_and(|(first, last)| (first..=last).contains(&sequence))
    }

    /// Returns whether a replay of the source yields `delivery`.
    fn is_sent(&self, delivery: Delivery) -> bool {
        delivery.is_true && delivery.sequence <= self.sent_count
    }
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Send,
    /// The log gets an honest committee's delivery, which may have been signed long before.
    Deliver(Delivery),
    Confirm,
    Collude(Delivery),
    ForgeCursor,
    /// The proof may be of the true message `sequence`, which its signer gave an invented origin.
    Convict {
        sequence: Option<u8>,
    },
    Fence,
    CompareLog,
    RestartCommittee,
}

impl CorrectionModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn admit_delivery(&self, state: &mut State, delivery: Delivery) -> Option<()> {
        let has_same_id = |slot: &Slot| {
            let is_correction =
                slot.delivery.is_correction || !self.has_mutation(Mutation::MarkChangesId);
            Delivery { is_correction, ..slot.delivery } == delivery
        };
        let is_admissible = if delivery.is_correction {
            (delivery.sequence <= state.get_last_sequence()
                || self.has_mutation(Mutation::EarlyCorrection))
                && (!state.slots.iter().any(has_same_id) || self.has_mutation(Mutation::NoIdCheck))
        } else {
            delivery.sequence == state.get_last_sequence() + 1
        };
        let slot = Slot { delivery, is_marked: false, was_sent: state.is_sent(delivery) };
        is_admissible.then(|| state.slots.push(slot))
    }

    fn compare_log(&self, state: &mut State) {
        let is_limited = self.has_mutation(Mutation::RangeEndsAtSource);
        let displaced = state.slots.iter().map(|slot| slot.delivery).filter(|delivery| {
            !delivery.is_correction
                && !state.is_sent(*delivery)
                && (!is_limited || delivery.sequence <= state.sent_count)
        });
        let sequences = displaced.map(|delivery| delivery.sequence);
        state.range = sequences.clone().min().zip(sequences.max());
        for index in 0..state.slots.len() {
            let delivery = state.slots[index].delivery;
            state.slots[index].is_marked |= !state.is_sent(delivery)
                || self.has_mutation(Mutation::RangeMarksMessages)
                    && state.is_in_range(delivery.sequence);
        }
        if !self.has_mutation(Mutation::CursorHidesMessages) {
            state.confirmed_count = state.confirmed_count.min(state.get_last_sequence());
        }
        if let Some((first, _)) = state.range
            && !self.has_mutation(Mutation::CursorSkipsRange)
        {
            state.confirmed_count = state.confirmed_count.min(first - 1);
        }
        state.phase = Phase::Repairing;
    }

    /// Returns the step of honest members for their first unconfirmed message.
    fn find_delivery_step(&self, state: &State) -> Option<Action> {
        let sequence = state.confirmed_count + 1;
        let is_correction =
            state.is_in_range(sequence) && !self.has_mutation(Mutation::ConfirmByNumber);
        let is_confirmed = if is_correction {
            state.count_true_slots(sequence) > 0
        } else {
            sequence <= state.get_last_sequence()
        };
        let delivery = Delivery { sequence, is_true: true, is_correction };
        let step = if is_confirmed { Action::Confirm } else { Action::Deliver(delivery) };
        (sequence <= state.sent_count).then_some(step)
    }

    /// Runs the repair and the source to their end, without further faults.
    fn can_repair(&self, state: &State) -> bool {
        let mut state = state.clone();
        while let Some(next) = [Action::Fence, Action::CompareLog, Action::Send]
            .into_iter()
            .chain(self.find_delivery_step(&state))
            .find_map(|action| self.next_state(&state, action))
        {
            state = next;
        }
        (1..=self.max_sequence).all(|sequence| state.count_true_slots(sequence) > 0)
            && state.slots.iter().all(|slot| slot.delivery.is_true || slot.is_marked)
    }

    fn list_collusions(&self, state: &State, actions: &mut Vec<Action>) {
        if self.colluder_count == 3 && state.phase == Phase::Collusion {
            actions.push(Action::ForgeCursor);
        }
        if self.colluder_count < 2
            || state.is_fenced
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
        actions.extend([Action::Send, Action::Fence, Action::CompareLog, Action::RestartCommittee]);
        actions.extend(self.find_delivery_step(state));
        self.list_collusions(state, actions);
        for sequence in 1..=state.sent_count {
            let delivery = Delivery { sequence, is_true: true, is_correction: false };
            actions.push(Action::Deliver(delivery));
            // A second copy would only repeat the counterexample.
            if state.is_in_range(sequence) && state.count_true_slots(sequence) < 2 {
                actions.push(Action::Deliver(Delivery { is_correction: true, ..delivery }));
            }
        }
        if state.phase == Phase::Collusion {
            let sequences = (1..=state.sent_count).map(Some).chain([None]);
            actions.extend(sequences.map(|sequence| Action::Convict { sequence }));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Send => state.sent_count = self.max_sequence.min(state.sent_count + 1),
            Action::Deliver(delivery) => self.admit_delivery(&mut state, delivery)?,
            Action::Confirm => state.confirmed_count += 1,
            Action::Collude(delivery) => {
                self.admit_delivery(&mut state, delivery)?;
                state.collusion_count += 1;
            }
            Action::ForgeCursor => state.confirmed_count = state.sent_count,
            Action::Convict { sequence } => {
                state.phase = Phase::Convicted;
                for slot in &mut state.slots {
                    slot.is_marked |= self.has_mutation(Mutation::ProofMarksMessage)
                        && Some(slot.delivery.sequence) == sequence;
                }
            }
            Action::Fence => state.is_fenced = state.phase >= Phase::Convicted,
            Action::CompareLog => {
                let is_final = state.is_fenced || self.has_mutation(Mutation::NoFence);
                (state.phase == Phase::Convicted && is_final)
                    .then(|| self.compare_log(&mut state))?
            }
            Action::RestartCommittee => {
                state.range = state.range.filter(|_| !self.has_mutation(Mutation::RangeNotStored))
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NO_REPETITION, |model: &Self, state: &State| {
                (1..=model.max_sequence).all(|sequence| state.count_true_slots(sequence) <= 1)
            }),
            Property::always(NO_FALSE_MARK, |_, state: &State| {
                !state.slots.iter().any(|slot| slot.is_marked && slot.was_sent)
            }),
            Property::always(REPAIR_COMPLETES, |model: &Self, state: &State| {
                state.phase == Phase::Collusion || model.can_repair(state)
            }),
        ];
        if self.colluder_count > 1 {
            properties.push(Property::sometimes(
                "an honest committee corrects a message",
                |_, state: &State| {
                    state.collusion_count == 1
                        && state.slots.iter().any(|slot| slot.is_marked && !slot.delivery.is_true)
                        && state.slots.iter().any(|slot| slot.delivery.is_correction)
                },
            ));
        }
        properties
    }
}
