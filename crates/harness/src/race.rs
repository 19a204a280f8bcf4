//! Lets timers overtake messages in flight, as a slow network does.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use veract_protocol::Timestamp;

/// One reproducible order of deliveries and timers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Race {
    pub seed: u64,
    /// A timer can overtake the deliveries of one call if it is due within this time of the call's start.
    pub max_delay_us: u64,
}

/// How a timer overtakes the next delivery.
pub(crate) enum Overtaking {
    /// In a slot of its own.
    TimerEntry,
    /// The delivery arrives just after the wake time. At the same process, the timer fires first in its slot.
    LateDelivery,
}

pub(crate) struct Racer {
    random: Xoshiro256PlusPlus,
    max_delay_us: u64,
    /// Each seed has its own, so that some runs let a long chain of messages finish before a timer.
    probability: f64,
}

impl Racer {
    pub fn new(Race { seed, max_delay_us }: Race) -> Self {
        // Another stream than that of the channels.
        let mut random = Xoshiro256PlusPlus::seed_from_u64(!seed);
        let probability = 0.5_f64.powi(random.random_range(0..5));
        Self { random, max_delay_us, probability }
    }

    pub fn choose_overtaking(
        &mut self,
        start_time: Timestamp,
        wake_time: Timestamp,
    ) -> Option<Overtaking> {
        let is_reachable = wake_time <= start_time.saturating_add(self.max_delay_us);
        (is_reachable && self.random.random_bool(self.probability)).then(|| {
            if self.random.random() { Overtaking::TimerEntry } else { Overtaking::LateDelivery }
        })
    }
}
