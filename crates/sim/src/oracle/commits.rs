//! Learns the certified blocks from the replica that commits them first, and compares the others.

use std::sync::Arc;

use veract_log_store::{LaneLog, Store};
use veract_protocol::{
    Certificate, Cut, CutPath, HashedBlock, Height, LaneCertificate, LaneId, NodeId,
};

use super::Oracle;

impl Oracle {
    /// Returns the certified height of the Raft log of `lane`, and of each lane that it commits.
    pub(crate) fn list_committed_heights(&self, lane: LaneId) -> Vec<(LaneId, Height)> {
        let parameters = self.registry.parameters();
        let lanes =
            self.lanes.iter().filter(|(id, _)| parameters.get_committing_lane(**id) == lane);
        lanes.map(|(id, history)| (*id, history.blocks.len() as Height)).collect()
    }

    /// Compares what the Raft log of `lane` has committed in `store` with the history, and adds the
    /// blocks that are new. Returns their certificate.
    pub(crate) fn observe_log(
        &mut self,
        node: NodeId,
        lane: LaneId,
        store: &Store,
    ) -> Option<Arc<Certificate>> {
        for (id, _) in self.list_committed_heights(lane) {
            self.check_prefix(node, id, &store.open_lane(id));
        }
        let log = store.open_lane(lane);
        let height = log.get_committed_height();
        if height <= self.lanes.entry(lane).or_default().blocks.len() as Height {
            return None;
        }
        let certificate = log.get_certificate().filter(|certificate| {
            certificate.vote.height == height
                && self.verify_in_any_history(|registry| certificate.verify(registry)).is_ok()
        });
        let certificate = Arc::new(certificate.unwrap_or_else(|| {
            panic!("P1: node {node} committed block {height} of lane {lane} without a certificate")
        }));
        let blocks = self.extend_history(&log, height, certificate.clone().into());
        let blocks = match lane {
            LaneId::CUTS => self.add_cuts(store, &blocks, &certificate),
            _ => blocks,
        };
        self.replay_blocks(blocks);
        Some(certificate)
    }

    fn check_prefix(&self, node: NodeId, lane: LaneId, log: &LaneLog) {
        let roots = &self.lanes[&lane].roots;
        let height = log.get_committed_height().min(roots.len() as Height);
        assert!(
            height == 0
                || log.get_root(height).ok().is_none_or(|root| root == roots[height as usize - 1]),
            "P1: node {node} committed a fork of lane {lane} at or below height {height}"
        );
    }

    /// Adds the blocks of `log` up to `height`, and returns those that are new.
    fn extend_history(
        &mut self,
        log: &LaneLog,
        height: Height,
        certificate: LaneCertificate,
    ) -> Vec<Arc<HashedBlock>> {
        let head = certificate.head();
        let history = self.lanes.entry(head.lane).or_default();
        let known_count = history.blocks.len();
        for height in known_count as Height + 1..=height {
            history.blocks.push(log.read_block(height).expect("a new block is in memory"));
            history.roots.push(log.get_root(height).expect("a new root is in memory"));
        }
        assert!(
            history.roots.last() == Some(&head.root),
            "P1: a certificate of lane {} does not extend the earlier ones at height {height}",
            head.lane
        );
        history.certificate = Some(certificate.into());
        history.blocks[known_count..].to_vec()
    }

    /// Adds the data lanes' blocks under the last cut in `blocks`, and returns those that are new.
    fn add_cuts(
        &mut self,
        store: &Store,
        blocks: &[Arc<HashedBlock>],
        certificate: &Arc<Certificate>,
    ) -> Vec<Arc<HashedBlock>> {
        let Some((block, cut)) = blocks.iter().rev().find_map(|block| {
            Some((block, Cut::from_block(block).expect("a certified cut is valid")?))
        }) else {
            return Vec::new();
        };
        let heights = block.height()..=block.height();
        let path = store.open_lane(LaneId::CUTS).prove_blocks(heights, certificate.vote.height);
        let path = path.expect("a new proof is in memory");
        let mut new_blocks = Vec::new();
        for head in cut.heads {
            let cut = Some(CutPath {
                head,
                location: block.locate_record(head.lane.0),
                path: path.clone(),
            });
            let certificate = LaneCertificate { certificate: certificate.clone(), cut };
            new_blocks.extend(self.extend_history(
                &store.open_lane(head.lane),
                head.height,
                certificate,
            ));
        }
        new_blocks
    }

    /// Replays the newly certified `blocks`, each after its predecessor and its premises.
    fn replay_blocks(&mut self, mut blocks: Vec<Arc<HashedBlock>>) {
        for block in &blocks {
            self.check_premises(block).unwrap_or_else(|violation| panic!("{violation}"));
        }
        while !blocks.is_empty() {
            let is_pending = |lane: LaneId, height: Height| {
                let first = blocks.iter().find(|block| block.metadata.lane == lane);
                first.is_some_and(|first| first.height() <= height)
            };
            let is_ready = |block: &Arc<HashedBlock>| {
                !is_pending(block.metadata.lane, block.height() - 1)
                    && !block.list_premises().iter().any(|id| is_pending(id.lane, id.height))
            };
            let index =
                blocks.iter().position(is_ready).expect("P4: the premises of a cut form a cycle");
            let block = blocks.remove(index);
            self.add_block(&block);
            self.check_conditional_attestations(&block)
                .unwrap_or_else(|violation| panic!("{violation}"));
        }
    }
}
