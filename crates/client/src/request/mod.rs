//! Request and response calls: everything but the submission of messages.

mod absence;
mod assignments;
mod clock;
mod committee;
mod confirmation;
mod conflict;
mod connection;
mod control;
mod failover;
mod feed_cursor;
mod feed_page;
mod file_history;
mod growth;
mod history;
pub(crate) mod interface;
mod lane;
mod leader_check;
mod log;
mod log_reader;
mod marks;
mod objects;
mod peer;
mod policy;
mod position;
mod process_feed;
mod query_batch;
mod repair;
mod replicas;
mod results;
mod search;
mod shared_calls;
mod source;
mod timestamps;
mod trace;
mod usage;

use std::sync::atomic::{AtomicBool, AtomicI64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use committee::{Answer, DryRun};
pub(crate) use conflict::Conflict;
pub(crate) use connection::encode_frame;
pub use control::ProofReceipt;
pub use feed_cursor::FeedCursor;
use foldhash::HashMap;
pub use log::LogEntries;
pub use log_reader::LogReader;
use parking_lot::Mutex;
pub use process_feed::{FeedItem, ProcessFeed};
pub use results::{ResultLink, ResultPage, ResultReader};
pub use search::{ProcessPage, ProcessSearch};
pub use source::NetworkSource;
use veract_packets::{Request, Response};
use veract_protocol::{
    ConfirmedHeight, Error, Hash, LaneId, NodeId, Outcome, ProcessId, Registry, ShardId, Slot,
};
use veract_transport::wait_for_first_lookup;

use self::conflict::ConflictReports;
use self::connection::{ConnectionPool, Dial, TrafficClass};
use self::control::RegistryCache;
use self::peer::Peers;
use self::query_batch::{AnswerCache, QueryQueue};
use self::shared_calls::SharedCalls;
use crate::attestation::ResultVerifier;
use crate::budget::{ClientLimits, MemoryBudget};
use crate::progress::SavedProgress;

/// Time after which a call fails, unless [`crate::Client::with_timeout`] sets another.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// Evaluates to the content of a response of the given variant, or to a protocol error.
macro_rules! expect_response {
    ($response:expr, $variant:ident) => {
        match $response {
            veract_packets::Response::$variant(content) => Ok(content),
            _ => Err(veract_protocol::Error::Malformed(
                concat!("response is not ", stringify!($variant)).to_owned(),
            )),
        }
    };
}
use expect_response;

/// Sends requests to storage nodes and compute units, fails over, and verifies the answers.
#[derive(Clone)]
pub struct Requester {
    shared: Arc<Shared>,
    timeout: Duration,
}

struct Shared {
    registry: RegistryCache,
    connections: ConnectionPool,
    /// The last known leader of each lane.
    leaders: Mutex<HashMap<LaneId, NodeId>>,
    /// Locked during the search for a lane's leader, so that concurrent calls share one.
    leader_searches: Mutex<HashMap<LaneId, Arc<tokio::sync::Mutex<()>>>>,
    leader_checks: Mutex<HashMap<LaneId, leader_check::LeaderCheck>>,
    tips: SharedCalls<LaneId, ConfirmedHeight>,
    history: history::HistoryCheck,
    peers: Peers,
    /// Microseconds from this machine's clock to the network's.
    clock_offset: AtomicI64,
    /// The last check has confirmed the clock with neither one replica nor a majority.
    is_clock_unconfirmed: AtomicBool,
    progress: SavedProgress,
    result_verifier: ResultVerifier,
    push_budget: MemoryBudget,
    pull_budget: MemoryBudget,
    limits: ClientLimits,
    conflict_reports: ConflictReports,
    /// By process, slot and payload hash.
    queries: SharedCalls<(ProcessId, Option<Slot>, Hash), Answer<Outcome>>,
    query_queues: Mutex<HashMap<ShardId, Arc<QueryQueue>>>,
    query_answers: OnceLock<AnswerCache>,
}

impl Requester {
    pub(crate) fn new(registry: Arc<Registry>, limits: ClientLimits) -> Self {
        let [push_budget, pull_budget] =
            [limits.max_pushed_bytes, limits.max_pulled_bytes].map(MemoryBudget::new);
        let peers = Peers::default();
        let shared = Shared {
            query_queues: Mutex::default(),
            history: history::HistoryCheck::new(registry.clone()),
            registry: RegistryCache::new(registry),
            tips: SharedCalls::default(),
            connections: ConnectionPool::new(peers.clone()),
            leaders: Mutex::default(),
            leader_searches: Mutex::default(),
            leader_checks: Mutex::default(),
            peers,
            clock_offset: AtomicI64::new(0),
            is_clock_unconfirmed: AtomicBool::new(false),
            progress: SavedProgress::new([push_budget.clone(), pull_budget.clone()]),
            result_verifier: ResultVerifier::new(),
            push_budget,
            pull_budget,
            limits,
            conflict_reports: ConflictReports::default(),
            queries: SharedCalls::default(),
            query_answers: OnceLock::new(),
        };
        Self { shared: Arc::new(shared), timeout: DEFAULT_TIMEOUT }
    }

    pub(crate) fn with_timeout(&self, timeout: Duration) -> Self {
        Self { shared: self.shared.clone(), timeout }
    }

    /// Returns a clone whose calls fail after the time of `lookup_count` look-ups, or sooner.
    pub(crate) fn with_lookup_timeout(&self, lookup_count: u32) -> Self {
        let timeout = self.peers().get_estimator(None).get_lookup_timeout() * lookup_count;
        self.with_timeout(timeout.min(self.timeout))
    }

    pub(crate) fn peers(&self) -> &Peers {
        &self.shared.peers
    }

    pub(crate) fn progress(&self) -> &SavedProgress {
        &self.shared.progress
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    pub(crate) fn push_budget(&self) -> &MemoryBudget {
        &self.shared.push_budget
    }

    pub(crate) fn result_verifier(&self) -> &ResultVerifier {
        &self.shared.result_verifier
    }

    /// Sends `request` once to the machine of `node` for `lane`. The response is **not** verified.
    pub async fn request_node(
        &self,
        node: NodeId,
        lane: LaneId,
        request: Request,
    ) -> Result<Response, Error> {
        let response = async {
            let connection =
                self.get_connection(node, TrafficClass::from_request(&request)).await?;
            connection.reserve_window().await?.send_request(lane, request).await
        };
        let response = tokio::time::timeout(self.timeout, response).await;
        response.unwrap_or_else(|_| {
            Err(Error::Unavailable(format!("no response within {:?}", self.timeout)))
        })
    }

    /// Waits for the first lookup of each node's host name. A slow name server would otherwise use up
    /// a short timeout, and the nodes would seem to be down.
    pub async fn resolve_node_addresses(&self) {
        let registry = self.registry();
        let nodes = registry.nodes().iter().filter(|node| node.can_connect());
        let lookups = Vec::from_iter(nodes.map(|node| wait_for_first_lookup(&node.address)));
        _ = tokio::time::timeout(self.timeout, futures::future::join_all(lookups)).await;
    }

    fn get_connection(&self, node: NodeId, class: TrafficClass) -> Dial {
        self.shared.connections.get_connection(&self.registry(), node, class)
    }
}
