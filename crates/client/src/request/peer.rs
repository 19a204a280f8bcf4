//! What the client knows about the responsiveness of each node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use veract_protocol::{Error, NodeId, Registry, Result};
use veract_transport::{Connector, FrameReceiver, FrameSender};

use crate::timing::{MAX_BACKOFF, RoundTripEstimator};

/// Time for which a node that another one overtook is asked last.
const SLOW_NODE_PENALTY: Duration = Duration::from_secs(3);
/// Time for which no search for an object waits again for a holder that did not answer one.
const OBJECT_TIMEOUT_PENALTY: Duration = Duration::from_secs(10);

/// Clones share their state.
#[derive(Clone, Default)]
pub(crate) struct Peers(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    estimators: HashMap<NodeId, RoundTripEstimator>,
    /// The first estimate of the node that was connected last. It stands in for unmeasured nodes.
    fallback: RoundTripEstimator,
    /// When each node was last overtaken by one that was asked later.
    overtaken_at: HashMap<NodeId, Instant>,
    /// When each node last refused a request as overloaded.
    overloaded_at: HashMap<NodeId, Instant>,
    /// When a search for an object last ended without the answer of each node.
    object_timeout_at: HashMap<NodeId, Instant>,
}

impl Peers {
    pub fn get_estimator(&self, node: Option<NodeId>) -> RoundTripEstimator {
        let state = self.0.lock();
        *node.and_then(|node| state.estimators.get(&node)).unwrap_or(&state.fallback)
    }

    pub fn record_response(&self, node: NodeId, response_time: Duration) {
        self.0.lock().estimators.entry(node).or_default().add_sample(response_time);
    }

    pub fn record_overtaken(&self, node: NodeId) {
        self.0.lock().overtaken_at.insert(node, Instant::now());
    }

    pub fn record_overload(&self, node: NodeId) {
        self.0.lock().overloaded_at.insert(node, Instant::now());
    }

    /// Whether `node` has refused a request within the longest pause before a retry.
    pub fn is_overloaded(&self, node: NodeId) -> bool {
        self.0.lock().overloaded_at.get(&node).is_some_and(|since| since.elapsed() < MAX_BACKOFF)
    }

    pub fn record_object_timeout(&self, node: NodeId) {
        self.0.lock().object_timeout_at.insert(node, Instant::now());
    }

    pub fn has_object_timeout(&self, node: NodeId) -> bool {
        let timeout_at = self.0.lock().object_timeout_at.get(&node).copied();
        timeout_at.is_some_and(|since| since.elapsed() < OBJECT_TIMEOUT_PENALTY)
    }

    /// Returns `nodes` rotated by `offset`, with the slow ones last.
    pub fn order_nodes(&self, nodes: &[NodeId], offset: usize) -> Vec<NodeId> {
        let mut ordered = nodes.to_vec();
        ordered.rotate_left(offset % nodes.len().max(1));
        let overtaken_at = &self.0.lock().overtaken_at;
        ordered.sort_by_cached_key(|node| {
            overtaken_at.get(node).is_some_and(|since| since.elapsed() < SLOW_NODE_PENALTY)
        });
        ordered
    }

    /// Opens a connection on which the peer has proved the registered key of `node`. The TCP
    /// handshake, which even a paused node's kernel completes, starts a new estimate.
    pub async fn dial_node(
        &self,
        registry: &Registry,
        node: NodeId,
    ) -> Result<(FrameSender, FrameReceiver)> {
        let node = registry.get_node(node)?;
        let record_round_trip = |round_trip| {
            let mut state = self.0.lock();
            let estimator = RoundTripEstimator::new(round_trip);
            state.fallback = estimator;
            state.estimators.insert(node.id, estimator);
        };
        let connector = Connector::anonymous(registry.network_id());
        let connection =
            connector.connect_pipelined(&node.address, node.public_key, record_round_trip).await;
        connection.map_err(|error| {
            Error::Unavailable(format!("cannot connect to {}: {error}", node.address))
        })
    }
}
