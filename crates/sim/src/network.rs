//! Decides whether and when each packet arrives.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rand::RngExt;
use veract_machine::{Address, Instant, Peer};
use veract_protocol::wire::Packet;

use crate::{FaultId, Random};

/// What happens to a packet that meets a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CutKind {
    /// It is lost silently.
    Drop,
    /// It is lost, and its sender sees a disconnection.
    Reset,
    /// It arrives after the partition ends, as after a TCP retransmission.
    Stall,
}

/// Stops the packets from `sources` to `targets`.
pub struct Cut {
    pub fault: FaultId,
    pub kind: CutKind,
    pub sources: BTreeSet<Peer>,
    pub targets: BTreeSet<Peer>,
}

/// Probabilities per packet, on all links.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub loss: f64,
    /// A second copy arrives up to `max_delay` later.
    pub duplication: f64,
    /// The packet arrives up to `max_delay` late, and later ones overtake it.
    pub reordering: f64,
    /// The packet arrives up to `max_delay` late, and later ones wait for it.
    pub delay: f64,
    pub max_delay: u64,
}

#[derive(Clone)]
pub struct Frame {
    pub from: Address,
    pub to: Address,
    /// The receiver's generation when the frame was sent. A restarted node has new connections.
    pub generation: u64,
    pub packet: Packet,
}

#[derive(Default)]
pub struct Network {
    pub cuts: Vec<Cut>,
    pub conditions: BTreeMap<FaultId, Conditions>,
    pub stalled: Vec<Frame>,
    /// The last in-order arrival on each link. Never iterated.
    last_arrivals: HashMap<(Peer, Peer), Instant>,
}

impl Network {
    pub fn find_cut(&self, from: Peer, to: Peer) -> Option<CutKind> {
        let is_match = |cut: &&Cut| cut.sources.contains(&from) && cut.targets.contains(&to);
        self.cuts.iter().find(is_match).map(|cut| cut.kind)
    }

    /// Returns the arrival times of a packet and of its duplicate; `arrival` is that without faults.
    pub fn draw_arrivals(
        &mut self,
        random: &mut Random,
        link: (Peer, Peer),
        mut arrival: Instant,
    ) -> [Option<Instant>; 2] {
        let mut duplicate = None;
        for conditions in self.conditions.values() {
            let late_arrival = arrival + random.random_range(0..=conditions.max_delay);
            if random.random_bool(conditions.duplication) {
                duplicate = Some(late_arrival);
            } else if random.random_bool(conditions.loss) {
                return [None, duplicate];
            } else if random.random_bool(conditions.reordering) {
                return [Some(late_arrival), duplicate];
            } else if random.random_bool(conditions.delay) {
                arrival = late_arrival;
            }
        }
        let last_arrival = self.last_arrivals.entry(link).or_default();
        *last_arrival = arrival.max(*last_arrival);
        [Some(*last_arrival), duplicate]
    }

    /// Returns the last arrival on `link`, or `None` if it has carried nothing.
    pub fn get_last_arrival(&self, link: (Peer, Peer)) -> Option<Instant> {
        self.last_arrivals.get(&link).copied()
    }
}
