//! Undelivered messages.

use std::collections::VecDeque;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use veract_protocol::Delivery;

#[derive(Default)]
pub struct Channels {
    /// In the order of sending.
    pub queue: VecDeque<Delivery>,
    /// If set, it chooses the channel of each delivery.
    random: Option<Xoshiro256PlusPlus>,
}

impl Channels {
    pub fn set_seed(&mut self, seed: u64) {
        self.random = Some(Xoshiro256PlusPlus::seed_from_u64(seed));
    }

    /// Removes the oldest message of one channel. As on a network, only channels keep their order, and a
    /// message follows the earlier spawns of its source.
    pub fn take_delivery(&mut self) -> Option<Delivery> {
        let Some(random) = self.random.as_mut().filter(|_| !self.queue.is_empty()) else {
            return self.queue.pop_front();
        };
        let get_channel = |delivery: &Delivery| (delivery.source, delivery.target.shard());
        let chosen = get_channel(&self.queue[random.random_range(0..self.queue.len())]);
        let first = self.queue.iter().find(|delivery| {
            delivery.source == chosen.0
                && (delivery.body.spawn().is_some() || get_channel(delivery) == chosen)
        });
        let channel = get_channel(first?);
        let index = self.queue.iter().position(|delivery| get_channel(delivery) == channel)?;
        self.queue.remove(index)
    }
}
