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
use veract_machine::{Peer, Role};
use veract_protocol::wire::{Envelope, Packet};
use veract_protocol::{Certificate, LaneId, NodeId, NodeRole, Registry, RegistryVersion, encode};
use veract_replication::{SurveyAnswer, WitnessMessage, Witnesses};
use veract_store::Store;

use super::Host;
use super::inbox::Event;

/// A node that is silent for this long counts as unreachable.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// The first disconnect may be that of a connection or dial from before the request.
const ATTEMPT_COUNT: usize = 2;

/// The part of a host that only a storage node has.
pub(crate) struct Surveyor {
    pub witnesses: Arc<Witnesses>,
    demand: Arc<Notify>,
    store: Arc<Store>,
    /// That of the node's files. Unlike a registry from its own log, it has a proof.
    initial_registry: Arc<Registry>,
    /// The survey's number for each node that has yet to answer, and the receiver of its registry version.
    pending: Mutex<BTreeMap<NodeId, (u64, oneshot::Sender<RegistryVersion>)>>,
}

impl Surveyor {
    pub fn new(store: Arc<Store>, initial_registry: Arc<Registry>) -> Self {
        let demand = Arc::new(Notify::new());
        let notifier = demand.clone();
        let witnesses = Arc::new(Witnesses::new(move || notifier.notify_one()));
        Self { witnesses, demand, store, initial_registry, pending: Mutex::default() }
    }
}

fn encode_frame(message: WitnessMessage) -> Bytes {
    let packet = message.to_packet();
    encode(&Envelope { source_lane: LaneId::CONTROL, target_lane: LaneId::CONTROL, packet }).into()
}

impl<R: Role> Host<R> {
    /// Runs the surveys that the replicas request from `surveyor`, on the current runtime.
    pub(crate) fn serve_surveys(self: &Arc<Self>, surveyor: Arc<Surveyor>) {
        let host = self.clone();
        self.surveyor.get_or_init(|| surveyor.clone());
        tokio::spawn(async move {
            loop {
                surveyor.demand.notified().await;
                host.run_survey(&surveyor).await;
            }
        });
    }

    async fn run_survey(&self, surveyor: &Surveyor) {
        let number = surveyor.witnesses.start_survey();
        let (mut asked, mut versions) = (BTreeSet::from([self.node_id]), Vec::new());
        // The records in an answer can add nodes.
        let registry = loop {
            let registry = self.get_registry();
            let nodes =
                registry.nodes().iter().filter(|node| node.can_connect() && asked.insert(node.id));
            let requests = Vec::from_iter(nodes.map(|node| {
                tokio::time::timeout(ANSWER_TIMEOUT, self.ask_node(surveyor, node.id, number))
            }));
            if requests.is_empty() {
                break registry;
            }
            versions.extend(join_all(requests).await.into_iter().flatten().flatten());
        };
        // A replica that has not restarted makes no survey, and may lead the recovery.
        for (node, version) in versions {
            if version < registry.version() && registry.get_key(node, NodeRole::Storage).is_ok() {
                self.send_survey_answer(node, 0, version);
            }
        }
        self.add_certificates(self.node_id, registry.list_latest_certificates());
        surveyor.witnesses.end_survey(number, registry);
        self.notify_lanes(|| Event::Flush);
    }

    /// Returns `node` and the version of its registry, once its answer is applied.
    async fn ask_node(
        &self,
        surveyor: &Surveyor,
        node: NodeId,
        number: u64,
    ) -> Option<(NodeId, RegistryVersion)> {
        for _ in 0..ATTEMPT_COUNT {
            let (sender, receiver) = oneshot::channel();
            surveyor.pending.lock().insert(node, (number, sender));
            let survey =
                WitnessMessage::Survey { number, registry_version: self.get_registry().version() };
            self.endpoint().send_frames([(Peer::Node(node), encode_frame(survey))]);
            if let Ok(version) = receiver.await {
                return Some((node, version));
            }
        }
        None
    }

    pub(super) fn cancel_survey_request(&self, peer: Peer) {
        if let (Peer::Node(node), Some(surveyor)) = (peer, self.surveyor.get()) {
            surveyor.pending.lock().remove(&node);
        }
    }

    /// Returns the first frame of a connection to `node`.
    pub(super) fn build_certificates_frame(&self, node: NodeId) -> Option<Bytes> {
        let certificates = list_certificates(&self.get_registry(), node);
        (!certificates.is_empty()).then(|| encode_frame(WitnessMessage::Certificates(certificates)))
    }

    /// Handles `packet` if it is for the host and not for a machine, and returns whether it is.
    pub(super) fn accept_survey_packet(self: &Arc<Self>, peer: Peer, packet: &Packet) -> bool {
        let Peer::Node(node) = peer else { return false };
        let is_from_storage = || self.get_registry().get_key(node, NodeRole::Storage).is_ok();
        // A scheduler passes the proof on to clients without verifying it.
        if let Packet::Receipt { proof: Some(proof), .. } = packet
            && is_from_storage()
        {
            self.get_registry().record_certificate(&proof.lane_proof.certificate.certificate);
        }
        match WitnessMessage::from_packet(packet) {
            Some(WitnessMessage::Survey { number, registry_version }) if is_from_storage() => {
                self.send_survey_answer(node, number, registry_version)
            }
            Some(WitnessMessage::Answer(answer)) => {
                self.apply_survey_answer(node, *answer, is_from_storage())
            }
            Some(WitnessMessage::Certificates(certificates)) => {
                self.add_certificates(node, certificates);
                self.notify_lanes(|| Event::Flush);
            }
            _ => return false,
        }
        true
    }

    fn send_survey_answer(&self, node: NodeId, number: u64, after_version: RegistryVersion) {
        let registry = self.get_registry();
        let mut update = registry.build_update_after(after_version);
        if let Some(Surveyor { store, initial_registry, .. }) = self.surveyor.get().map(Arc::as_ref)
        {
            update = update.or_else(|| initial_registry.build_update_after(after_version));
            let lanes = store.list_lane_ids().into_iter();
            let stored = lanes.filter_map(|lane| store.open_lane(lane).get_certificate());
            stored.for_each(|certificate| registry.record_certificate(&certificate));
        }
        let certificates = list_certificates(&registry, node);
        let answer =
            SurveyAnswer { number, registry_version: registry.version(), update, certificates };
        let frame = encode_frame(WitnessMessage::Answer(Box::new(answer)));
        self.endpoint().send_frames([(Peer::Node(node), frame)]);
    }

    fn apply_survey_answer(
        self: &Arc<Self>,
        node: NodeId,
        answer: SurveyAnswer,
        is_from_storage: bool,
    ) {
        let Some(surveyor) = self.surveyor.get() else { return };
        let is_answered = |_: &NodeId, (number, _): &mut (u64, _)| *number == answer.number;
        let request = surveyor.pending.lock().extract_if(node..=node, is_answered).next();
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
        let (Some(surveyor), registry) = (self.surveyor.get(), self.get_registry()) else { return };
        // One for each data lane, the control lane and the cuts.
        let max_count = usize::from(registry.parameters().lane_count) + 2;
        for certificate in certificates.into_iter().take(max_count) {
            surveyor.witnesses.add_certificate(&registry, sender, certificate);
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
