//! The certificates that other nodes of any role hold, which reveal a rollback of every replica.
//!
//! The node's host collects them, and its replicas compare them with their logs.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use veract_protocol::{Certificate, Error, LaneId, NodeId, Registry, Signed};

use crate::membership::has_majority;

/// The last certificate of one log that each node has sent.
pub(crate) type Certificates = BTreeMap<NodeId, Arc<Certificate>>;

/// What a storage node's host shares with its replicas. In a **certificate query**, the host asks every node for
/// its latest certificates and registry records.
pub struct ObservedCertificates {
    state: Mutex<State>,
    wake_host: Box<dyn Fn() + Send + Sync>,
}

#[derive(Default)]
struct State {
    certificates: BTreeMap<LaneId, Certificates>,
    started_certificate_query: u64,
    /// The number of the last certificate query that has ended, and the node's registry at that time.
    ended_certificate_query: Option<(u64, Arc<Registry>)>,
}

impl ObservedCertificates {
    /// After each call of `wake_host`, the host must start a certificate query.
    pub fn new(wake_host: impl Fn() + Send + Sync + 'static) -> Self {
        Self { state: Mutex::default(), wake_host: Box::new(wake_host) }
    }

    /// Passes `certificate` to its log's replica, unless it is invalid, of an abandoned history, or
    /// has no quorum without removed keys, which may have leaked.
    pub fn add_certificate(
        &self,
        registry: &Registry,
        sender: NodeId,
        certificate: Arc<Certificate>,
    ) {
        let vote = certificate.vote;
        if is_authentic(registry, &certificate) {
            self.state
                .lock()
                .certificates
                .entry(vote.lane)
                .or_default()
                .insert(sender, certificate);
        }
    }

    /// Returns the number of the new certificate query. The first is 1.
    pub fn start_certificate_query(&self) -> u64 {
        let mut state = self.state.lock();
        state.started_certificate_query += 1;
        state.started_certificate_query
    }

    /// `registry` has the records that certificate query `number` has found.
    pub fn end_certificate_query(&self, number: u64, registry: Arc<Registry>) {
        self.state.lock().ended_certificate_query = Some((number, registry));
    }

    /// Returns the number of a certificate query that starts after this call.
    pub(crate) fn request_certificate_query(&self) -> u64 {
        let number = self.state.lock().started_certificate_query + 1;
        (self.wake_host)();
        number
    }

    /// Returns whether certificate query `number` has ended, and `registry` has the records that it found.
    pub(crate) fn has_certificate_query_ended(&self, number: u64, registry: &Registry) -> bool {
        let state = self.state.lock();
        let ended = state.ended_certificate_query.as_ref();
        ended.is_some_and(|(last, found)| *last >= number && !found.is_later_than(registry))
    }

    pub(crate) fn has_certificates(&self, lane: LaneId) -> bool {
        self.state.lock().certificates.contains_key(&lane)
    }

    pub(crate) fn take_certificates(&self, lane: LaneId) -> Certificates {
        self.state.lock().certificates.remove(&lane).unwrap_or_default()
    }
}

fn is_authentic(registry: &Registry, certificate: &Certificate) -> bool {
    let Certificate { vote, signatures } = certificate;
    let is_admitted = |node: NodeId| registry.get_node(node).is_ok_and(|node| node.can_connect());
    let mut admitted = signatures.iter().filter(|(signer, _)| is_admitted(*signer));
    match certificate.verify(registry) {
        Ok(()) => {
            let members = &registry.get_replica_sets(vote.lane)[vote.membership as usize];
            has_majority(members, |node| admitted.clone().any(|(signer, _)| *signer == node))
        }
        // The rollback may have lost the record of its replica set or epoch. One vote then suffices,
        // because storage nodes do not lie, and give other nodes their votes only in certificates.
        Err(Error::StaleRegistry(_)) => admitted.next().is_some_and(|&(signer, signature)| {
            Signed { statement: *vote, signer, signature }.verify(registry).is_ok()
        }),
        Err(_) => false,
    }
}
