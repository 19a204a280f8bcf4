//! The latest certificate of each Raft log that this process has seen. A node presents them to the
//! storage nodes, which would not notice a rollback of all their hosts otherwise.

use std::{
    collections::BTreeMap,
    sync::{Arc, RwLock},
};

use super::Registry;
use crate::{Certificate, LaneId, get_term_epoch};

/// All versions that derive from one [`Registry::new`] share it.
pub(super) type LatestCertificates = Arc<RwLock<BTreeMap<LaneId, Arc<Certificate>>>>;

const LOCK_EXPECTATION: &str = "no holder of the lock panics";

impl Registry {
    /// Keeps `certificate` if it is the highest of its log's latest epoch. Terms do not count,
    /// because a log that was rolled back soon has a later one.
    pub fn record_certificate(&self, certificate: &Certificate) {
        let get_rank =
            |Certificate { vote, .. }: &Certificate| (get_term_epoch(vote.term), vote.height);
        let is_latest = |latest: &BTreeMap<LaneId, Arc<Certificate>>| {
            latest
                .get(&certificate.vote.lane)
                .is_none_or(|held| get_rank(held) < get_rank(certificate))
        };
        if !is_latest(&self.latest_certificates.read().expect(LOCK_EXPECTATION)) {
            return;
        }
        let mut latest = self.latest_certificates.write().expect(LOCK_EXPECTATION);
        if is_latest(&latest) {
            latest.insert(certificate.vote.lane, Arc::new(certificate.clone()));
        }
    }

    /// Returns the latest certificate of each log that was verified or recorded.
    pub fn list_latest_certificates(&self) -> Vec<Arc<Certificate>> {
        self.latest_certificates.read().expect(LOCK_EXPECTATION).values().cloned().collect()
    }
}
