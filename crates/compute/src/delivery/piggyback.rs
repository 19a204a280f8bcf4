//! Delays results until the unit's next deliveries, so that both share one packet to each scheduler.
//!
//! It applies only where deliveries reach many schedulers at a time (journal/decisions/forwarders.md).

use veract_packets::Packet;
use veract_protocol::MILLISECOND;
use veract_state_machine::{Effect, Instant};

use crate::{Completion, Context};

/// The `Deliver` packets of one round from which results wait for the next such round.
const MIN_PACKET_COUNT: usize = 12;
/// Results wait until this long after that round. It exceeds the interval of a busy lane's proposals.
const MAX_DELAY: u64 = 20 * MILLISECOND;

#[derive(Default)]
pub struct Piggyback {
    results: Vec<Effect<Completion>>,
    /// Results wait only before this time.
    deadline: Instant,
}

impl Piggyback {
    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.results.is_empty()).then_some(self.deadline)
    }

    /// Takes the results out of the effects of a round, or adds the earlier ones to them.
    pub fn move_results(&mut self, context: &mut Context) {
        let is_delivery = |effect: &&_| matches!(effect, Effect::Send(_, Packet::Deliver(_)));
        let delivery_count = context.effects.iter().filter(is_delivery).count();
        if delivery_count >= MIN_PACKET_COUNT {
            self.deadline = context.now + MAX_DELAY;
        } else if context.now < self.deadline {
            let is_result = |effect: &mut _| matches!(effect, Effect::Send(_, Packet::Results(_)));
            return self.results.extend(context.effects.extract_if(.., is_result));
        }
        context.effects.append(&mut self.results);
    }
}
