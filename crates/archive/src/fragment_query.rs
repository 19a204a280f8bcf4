//! Asks nodes which fragments of some versions they hold. Each reads them from its device before it answers.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::NodeId;
use veract_state_machine::Instant;

use crate::{
    fragments::FragmentId, message::Body, placement::Holders, round::Round, version::Version,
};

pub struct FragmentQuery {
    id: u64,
    pub sent_at: Instant,
    /// The nodes that have not answered.
    pub pending: BTreeSet<NodeId>,
    answers: BTreeMap<NodeId, BTreeSet<FragmentId>>,
}

impl FragmentQuery {
    /// `id` must differ from that of every other query of this node, also of earlier processes.
    pub fn start(
        round: &mut Round,
        id: u64,
        nodes: BTreeSet<NodeId>,
        versions: &[Version],
    ) -> Self {
        let versions =
            versions.iter().map(|version| (version.id(), version.fragments_root)).collect();
        let request = Body::ListFragments { query_id: id, versions };
        round.broadcast(nodes.iter().copied().collect(), &request);
        Self { id, sent_at: round.now, pending: nodes, answers: BTreeMap::new() }
    }

    pub fn handle_answer(&mut self, from: NodeId, query_id: u64, fragments: &[FragmentId]) {
        if query_id == self.id && self.pending.remove(&from) {
            self.answers.insert(from, fragments.iter().copied().collect());
        }
    }

    /// Returns the nodes that have answered that their own fragment of `version` is intact.
    pub fn list_holders(&self, holders: &Holders, version: &Version) -> Vec<NodeId> {
        let has_fragment = |(node, index): &(NodeId, u16)| {
            let id = FragmentId::new(version, *index);
            self.answers.get(node).is_some_and(|held| held.contains(&id))
        };
        holders.list_indexes(version.number).filter(has_fragment).map(|(node, _)| node).collect()
    }
}
