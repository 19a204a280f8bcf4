//! The states at which pages have left their replays. A reader's next page continues from them.

use foldhash::HashMap;
use veract_protocol::{ProcessId, Slot};

use crate::replay::Snapshot;

/// The size of a row and of the allocations behind it, beyond what a state reports.
const STATE_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
struct Generation {
    states: HashMap<(ProcessId, Slot), Box<Snapshot>>,
    byte_count: usize,
}

/// A state is removed when it is used, so that it is updated in place. Readers at different positions
/// thus have their own states. Each generation has at most half the budget.
#[derive(Default)]
pub struct StateCache {
    /// The current generation comes first.
    generations: [Generation; 2],
    /// The larger states, until the lane moves them to its unit's cache.
    pub oversized: Vec<Snapshot>,
    pub budget: usize,
}

fn get_weight(snapshot: &Snapshot) -> usize {
    STATE_OVERHEAD_BYTES + snapshot.state.resident_bytes()
}

impl StateCache {
    pub fn count_bytes(&self) -> usize {
        self.generations.iter().map(|generation| generation.byte_count).sum()
    }

    pub fn take_state(&mut self, process: ProcessId, slot: Slot) -> Option<Box<Snapshot>> {
        self.generations.iter_mut().find_map(|generation| {
            let snapshot = generation.states.remove(&(process, slot))?;
            generation.byte_count -= get_weight(&snapshot);
            Some(snapshot)
        })
    }

    /// Returns the displaced states, which the caller frees after it has released its lock.
    pub fn insert_state(&mut self, snapshot: Box<Snapshot>) -> impl Sized + use<> {
        let weight = get_weight(&snapshot);
        if weight > self.budget / 2 {
            self.oversized.push(*snapshot);
            return (None, None);
        }
        let displaced = (self.generations[0].byte_count + weight > self.budget / 2).then(|| {
            self.generations.swap(0, 1);
            std::mem::take(&mut self.generations[0])
        });
        let current = &mut self.generations[0];
        current.byte_count += weight;
        let replaced = current.states.insert((snapshot.state.id(), snapshot.slot()), snapshot);
        current.byte_count -= replaced.as_deref().map_or(0, get_weight);
        (displaced, replaced)
    }
}
