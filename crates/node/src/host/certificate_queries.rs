//! Brings storage nodes the latest certificates and registry records that any other node holds.
//!
//! A storage node asks for them before it passes a restart gate without ready peers. A node that
//! it does not reach then sends its certificates first on each later connection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use veract_log_store::Store;
use veract_packets::{Envelope, Packet};
use veract_protocol::{Certificate, LaneId, NodeId, NodeRole, Registry, RegistryVersion, encode};
use veract_replication::{CertificateQueryAnswer, CertificateQueryMessage, ObservedCertificates};
use veract_state_machine::{Peer, Role};

use super::Host;
use super::inbox::Event;

/// A node that is silent for this long counts as unreachable.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// The first disconnect may be that of a connection or dial from before the request.
const ATTEMPT_COUNT: usize = 2;

/// The part of a host that only a storage node has.
pub(crate) struct CertificateQuerier {
    pub observed_certificates: Arc<ObservedCertificates>,
    demand: Arc<Notify>,
    store: Arc<Store>,
    /// That of the node's files. Unlike a registry from its own log, it has a proof.
    initial_registry: Arc<Registry>,
    /// The certificate query's number for each node that has yet to answer, and the receiver of its registry version.
    pending: Mutex<BTreeMap<NodeId, (u64, oneshot::Sender<RegistryVersion>)>>,
}

impl CertificateQuerier {
    pub fn new(store: Arc<Store>, initial_registry: Arc<Registry>) -> Self {
        let demand = Arc::new(Notify::new());
        let notifier = demand.clone();
        let observed_certificates =
            Arc::new(ObservedCertificates::new(move || notifier.notify_one()));
        Self { observed_certificates, demand, store, initial_registry, pending: Mutex::default() }
    }
}

fn encode_frame(message: CertificateQueryMessage) -> Bytes {
    let packet = message.to_packet();
    encode(&Envelope { source_lane: LaneId::CONTROL, target_lane: LaneId::CONTROL, packet }).into()
}

impl<R: Role> Host<R> {
    /// Runs the certificate queries that the replicas request from `certificate_querier`, on the current runtime.
    pub(crate) fn serve_certificate_queries(
        self: &Arc<Self>,
        certificate_querier: Arc<CertificateQuerier>,
    ) {
        let host = self.clone();
        self.certificate_querier.get_or_init(|| certificate_querier.clone());
        tokio::spawn(async move {
            loop {
                certificate_querier.demand.notified().await;
                host.run_certificate_query(&certificate_querier).await;
            }
        });
    }

    async fn run_certificate_query(&self, certificate_querier: &CertificateQuerier) {
        let number = certificate_querier.observed_certificates.start_certificate_query();
        let (mut asked, mut versions) = (BTreeSet::from([self.node_id]), Vec::new());
        // The records in an answer can add nodes.
        let registry = loop {
            let registry = self.get_registry();
            let nodes =
                registry.nodes().iter().filter(|node| node.can_connect() && asked.insert(node.id));
            let requests = Vec::from_iter(nodes.map(|node| {
                tokio::time::timeout(
                    ANSWER_TIMEOUT,
                    self.ask_node(certificate_querier, node.id, number),
                )
            }));
            if requests.is_empty() {
                break registry;
            }
            versions.extend(join_all(requests).await.into_iter().flatten().flatten());
        };
        // A replica that has not restarted makes no certificate query, and may lead the recovery.
        for (node, version) in versions {
            if version < registry.version() && registry.get_key(node, NodeRole::Storage).is_ok() {
                self.send_certificate_query_answer(node, 0, version);
            }
        }
        self.add_certificates(self.node_id, registry.list_latest_certificates());
        certificate_querier.observed_certificates.end_certificate_query(number, registry);
        self.notify_lanes(|| Event::Flush);
    }

    /// Returns `node` and the version of its registry, once its answer is applied.
    async fn ask_node(
        &self,
        certificate_querier: &CertificateQuerier,
        node: NodeId,
        number: u64,
    ) -> Option<(NodeId, RegistryVersion)> {
        for _ in 0..ATTEMPT_COUNT {
            let (sender, receiver) = oneshot::channel();
            certificate_querier.pending.lock().insert(node, (number, sender));
            let certificate_query = CertificateQueryMessage::CertificateQuery {
                number,
                registry_version: self.get_registry().version(),
            };
            self.endpoint().send_frames([(Peer::Node(node), encode_frame(certificate_query))]);
            if let Ok(version) = receiver.await {
                return Some((node, version));
            }
        }
        None
    }

    pub(super) fn cancel_certificate_query_request(&self, peer: Peer) {
        if let (Peer::Node(node), Some(certificate_querier)) =
            (peer, self.certificate_querier.get())
        {
            certificate_querier.pending.lock().remove(&node);
        }
    }

    /// Returns the first frame of a connection to `node`.
    pub(super) fn build_certificates_frame(&self, node: NodeId) -> Option<Bytes> {
        let certificates = list_certificates(&self.get_registry(), node);
        (!certificates.is_empty())
            .then(|| encode_frame(CertificateQueryMessage::Certificates(certificates)))
    }

    /// Handles `packet` if it is for the host and not for a machine, and returns whether it is.
    pub(super) fn accept_certificate_query_packet(
        self: &Arc<Self>,
        peer: Peer,
        packet: &Packet,
    ) -> bool {
        let Peer::Node(node) = peer else { return false };
        let is_from_storage = || self.get_registry().get_key(node, NodeRole::Storage).is_ok();
        // A scheduler passes the proof on to clients without verifying it.
        if let Packet::Receipt { proof: Some(proof), .. } = packet
            && is_from_storage()
        {
            self.get_registry().record_certificate(&proof.lane_proof.certificate.certificate);
        }
        match CertificateQueryMessage::from_packet(packet) {
            Some(CertificateQueryMessage::CertificateQuery { number, registry_version })
                if is_from_storage() =>
            {
                self.send_certificate_query_answer(node, number, registry_version)
            }
            Some(CertificateQueryMessage::Answer(answer)) => {
                self.apply_certificate_query_answer(node, *answer, is_from_storage())
            }
            Some(CertificateQueryMessage::Certificates(certificates)) => {
                self.add_certificates(node, certificates);
                self.notify_lanes(|| Event::Flush);
            }
            _ => return false,
        }
        true
    }

    fn send_certificate_query_answer(
        &self,
        node: NodeId,
        number: u64,
        after_version: RegistryVersion,
    ) {
        let registry = self.get_registry();
        let mut update = registry.build_update_after(after_version);
        if let Some(CertificateQuerier { store, initial_registry, .. }) =
            self.certificate_querier.get().map(Arc::as_ref)
        {
            update = update.or_else(|| initial_registry.build_update_after(after_version));
            let lanes = store.list_lane_ids().into_iter();
            let stored = lanes.filter_map(|lane| store.open_lane(lane).get_certificate());
            stored.for_each(|certificate| registry.record_certificate(&certificate));
        }
        let certificates = list_certificates(&registry, node);
        let answer = CertificateQueryAnswer {
            number,
            registry_version: registry.version(),
            update,
            certificates,
        };
        let frame = encode_frame(CertificateQueryMessage::Answer(Box::new(answer)));
        self.endpoint().send_frames([(Peer::Node(node), frame)]);
    }

    fn apply_certificate_query_answer(
        self: &Arc<Self>,
        node: NodeId,
        answer: CertificateQueryAnswer,
        is_from_storage: bool,
    ) {
        let Some(certificate_querier) = self.certificate_querier.get() else { return };
        let is_answered = |_: &NodeId, (number, _): &mut (u64, _)| *number == answer.number;
        let request =
            certificate_querier.pending.lock().extract_if(node..=node, is_answered).next();
        if request.is_none() && !is_from_storage {
            return;
        }
        match answer.update.as_ref().map(|update| self.get_registry().apply_update(update)) {
            Some(Ok(registry)) => self.publish_registry(Arc::new(registry)),
            Some(Err(error)) => {
                tracing::warn!(%node, %error, "ignoring the node's registry records")
            }
            None => {}
        }
        self.add_certificates(node, answer.certificates);
        if let Some((_, (_, sender))) = request {
            _ = sender.send(answer.registry_version);
        }
    }

    fn add_certificates(&self, sender: NodeId, certificates: Vec<Arc<Certificate>>) {
        let (Some(certificate_querier), registry) =
            (self.certificate_querier.get(), self.get_registry())
        else {
            return;
        };
        // One for each data lane, the control lane and the cuts.
        let max_count = usize::from(registry.parameters().lane_count) + 2;
        for certificate in certificates.into_iter().take(max_count) {
            certificate_querier.observed_certificates.add_certificate(
                &registry,
                sender,
                certificate,
            );
        }
    }
}

/// Returns the latest certificate of each log that has ever had `replica`, whose registry may be old.
fn list_certificates(registry: &Registry, replica: NodeId) -> Vec<Arc<Certificate>> {
    let mut certificates = registry.list_latest_certificates();
    certificates.retain(|certificate| {
        registry.get_replica_sets(certificate.vote.lane).iter().any(|set| set.contains(&replica))
    });
    certificates
}
