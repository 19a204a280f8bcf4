//! Request and response calls: everything but the submission of messages.

mod absence;
mod committee;
mod conflict;
mod connection;
mod control;
mod failover;
mod lane;
mod log;
mod log_reader;
mod policy;
mod replicas;
mod source;
mod trace;

use std::sync::Arc;
use std::time::Duration;

pub use committee::{Answer, DryRun};
pub(crate) use conflict::Conflict;
pub(crate) use connection::{dial_node, encode_frame};
use foldhash::HashMap;
pub use log::LogEntries;
pub use log_reader::LogReader;
use parking_lot::Mutex;
pub use source::NetworkSource;
use veract_protocol::wire::{Request, Response};
use veract_protocol::{Error, LaneId, NodeId, Registry};

use self::conflict::ConflictReports;
use self::connection::ConnectionPool;
use self::control::RegistryCache;
use self::failover::SlowNodes;
use crate::attestation::ResultVerifier;
use crate::budget::{ClientLimits, MemoryBudget};

/// Time after which a call fails, unless [`crate::Client::with_timeout`] sets another.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// Pause before a call asks again for data that does not exist yet.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Evaluates to the content of a response of the given variant, or to a protocol error.
macro_rules! expect_response {
    ($response:expr, $variant:ident) => {
        match $response {
            veract_protocol::wire::Response::$variant(content) => Ok(content),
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
    /// The last replica of each lane that named itself as leader.
    leaders: Mutex<HashMap<LaneId, NodeId>>,
    slow_nodes: SlowNodes,
    result_verifier: ResultVerifier,
    push_budget: MemoryBudget,
    pull_budget: MemoryBudget,
    limits: ClientLimits,
    conflict_reports: ConflictReports,
}

impl Requester {
    pub(crate) fn new(registry: Arc<Registry>, limits: ClientLimits) -> Self {
        let shared = Shared {
            registry: RegistryCache::new(registry),
            connections: ConnectionPool::default(),
            leaders: Mutex::default(),
            slow_nodes: SlowNodes::default(),
            result_verifier: ResultVerifier::new(),
            push_budget: MemoryBudget::new(limits.max_pushed_bytes),
            pull_budget: MemoryBudget::new(limits.max_pulled_bytes),
            limits,
            conflict_reports: ConflictReports::default(),
        };
        Self { shared: Arc::new(shared), timeout: DEFAULT_TIMEOUT }
    }

    pub(crate) fn with_timeout(&self, timeout: Duration) -> Self {
        Self { shared: self.shared.clone(), timeout }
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
        let registry = self.registry();
        let response = self.shared.connections.send_request(&registry, node, lane, request);
        let response = tokio::time::timeout(self.timeout, response).await;
        response.unwrap_or_else(|_| {
            Err(Error::Unavailable(format!("no response within {:?}", self.timeout)))
        })
    }
}
