//! A recent assessment for any number of callers, at a cost that grows linearly with the network.
//!
//! If every node scanned every other, one scrape of 1,000 nodes would cost a million requests. So a
//! few storage nodes scan, and the other nodes ask them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use veract_client::Client;
use veract_packets::Request;
use veract_protocol::{NodeId, NodeRole, NodeStatus, Registry};

use crate::status_scan::{ANSWER_TIMEOUT, fetch_json};
use crate::{Assessment, Problem, ProblemKind, Severity, StatusScan};

const STATUS_SCANNER_COUNT: usize = 3;
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(500);
const REFRESH_INTERVAL_PER_NODE: Duration = Duration::from_millis(3);
/// Refreshes continue for this long after a request, so that regular scrapes and probes never wait.
const DEMAND_PERIOD: Duration = Duration::from_secs(65);
/// A status scanner that was idle runs a status scan before it answers.
const STATUS_SCANNER_TIMEOUT: Duration = ANSWER_TIMEOUT.saturating_add(Duration::from_millis(500));
/// The wait for the other status scanners once a majority has answered. The answers age meanwhile.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(250);

/// An assessment is current for this many refresh intervals from the start of its status scan.
const LIFETIME_INTERVAL_COUNT: u32 = 4;

/// A status scan waits for silent nodes, so an assessment that has expired may hide a new outage.
#[derive(Serialize, Deserialize)]
pub struct TimedAssessment {
    #[serde(flatten)]
    pub assessment: Assessment,
    /// The milliseconds until it expires, or 0.
    #[serde(default)]
    pub ttl_ms: u32,
}

fn get_refresh_interval(registry: &Registry) -> Duration {
    MIN_REFRESH_INTERVAL.max(REFRESH_INTERVAL_PER_NODE * registry.nodes().len() as u32)
}

/// Returns the assessment of a new status scan, and its expiry.
async fn run_status_scan(client: &Client) -> (Assessment, Instant) {
    let lifetime = get_refresh_interval(&client.registry()) * LIFETIME_INTERVAL_COUNT;
    let expires_at = Instant::now() + lifetime;
    (StatusScan::collect(client).await.assess(), expires_at)
}

fn list_status_scanners(registry: &Registry) -> Vec<NodeId> {
    let nodes = registry.nodes().iter();
    let nodes =
        nodes.filter(|node| node.role == NodeRole::Storage && node.status <= NodeStatus::Suspended);
    nodes.take(STATUS_SCANNER_COUNT).map(|node| node.id).collect()
}

/// Returns the assessment of the status scanner that reaches the most nodes. If none answers, the caller
/// scans the network itself.
pub async fn fetch_assessment(client: &Client) -> Assessment {
    fetch_with_expiry(client).await.0
}

async fn fetch_with_expiry(client: &Client) -> (Assessment, Instant) {
    client.resolve_node_addresses().await;
    let client = &client.with_timeout(STATUS_SCANNER_TIMEOUT);
    let ask_status_scanner = |node| async move {
        let answer = fetch_json::<TimedAssessment>(client, node, Request::GetAssessment).await;
        answer.map(|TimedAssessment { assessment, ttl_ms }| {
            (assessment, Instant::now() + Duration::from_millis(ttl_ms.into()))
        })
    };
    let answers = collect_answers(
        list_status_scanners(&client.registry()).into_iter().map(ask_status_scanner).collect(),
    )
    .await;
    match answers.into_iter().rev().max_by_key(|(answer, _)| answer.answering_node_count) {
        Some(answer) => answer,
        None => run_status_scan(client).await,
    }
}

/// Returns the successful answers in the order of `requests`. A silent minority delays them by
/// [`MINORITY_TIMEOUT`] at most.
async fn collect_answers<T, E>(requests: Vec<impl Future<Output = Result<T, E>>>) -> Vec<T> {
    let (majority, mut answers) = (requests.len() / 2 + 1, BTreeMap::new());
    let mut pending = FuturesUnordered::new();
    for (index, request) in requests.into_iter().enumerate() {
        pending.push(async move { Some((index, request.await.ok()?)) });
    }
    while answers.len() < majority
        && let Some(answer) = pending.next().await
    {
        answers.extend(answer);
    }
    let deadline = Instant::now() + MINORITY_TIMEOUT;
    while let Ok(Some(answer)) = tokio::time::timeout_at(deadline, pending.next()).await {
        answers.extend(answer);
    }
    answers.into_values().collect()
}

/// One node's assessment. It does no work while nobody asks. Clones share it.
#[derive(Clone)]
pub struct Assessor {
    client: Client,
    node: NodeId,
    /// `None` while there is no demand, and until the first refresh after that. The instant is its expiry.
    latest: watch::Receiver<Option<(Arc<Assessment>, Instant)>>,
    demand: Arc<Notify>,
}

impl Assessor {
    /// Starts the task that refreshes the assessment of `node`.
    pub fn start(client: Client, node: NodeId) -> Self {
        let (sender, latest) = watch::channel(None);
        let assessor = Self { client, node, latest, demand: Arc::default() };
        tokio::spawn(assessor.clone().run_refreshes(sender));
        assessor
    }

    /// Whether this node answers other nodes' requests for its assessment.
    pub fn is_status_scanner(&self) -> bool {
        list_status_scanners(&self.client.registry()).contains(&self.node)
    }

    /// Returns the latest assessment. Only the first call after a minute without any waits.
    pub async fn get_assessment(&self) -> Arc<Assessment> {
        self.wait_for_latest().await.0
    }

    /// Like [`Self::get_assessment`], with its remaining lifetime.
    pub async fn get_timed_assessment(&self) -> TimedAssessment {
        let (assessment, expires_at) = self.wait_for_latest().await;
        let ttl_ms = expires_at.saturating_duration_since(Instant::now()).as_millis() as u32;
        TimedAssessment { assessment: (*assessment).clone(), ttl_ms }
    }

    async fn wait_for_latest(&self) -> (Arc<Assessment>, Instant) {
        self.demand.notify_one();
        let mut latest = self.latest.clone();
        let assessment =
            latest.wait_for(Option::is_some).await.ok().and_then(|value| value.clone());
        assessment.expect("the refresh task never ends")
    }

    async fn run_refreshes(self, sender: watch::Sender<Option<(Arc<Assessment>, Instant)>>) {
        loop {
            self.demand.notified().await;
            let mut demand_time = Instant::now();
            while demand_time.elapsed() < DEMAND_PERIOD {
                let (assessment, expires_at) = self.build_assessment().await;
                sender.send_replace(Some((Arc::new(assessment), expires_at)));
                tokio::time::sleep(get_refresh_interval(&self.client.registry())).await;
                if tokio::time::timeout(Duration::ZERO, self.demand.notified()).await.is_ok() {
                    demand_time = Instant::now();
                }
            }
            sender.send_replace(None);
        }
    }

    async fn build_assessment(&self) -> (Assessment, Instant) {
        let (assessment, expires_at) = match self.is_status_scanner() {
            true => run_status_scan(&self.client).await,
            false => fetch_with_expiry(&self.client).await,
        };
        // The only storage node serves the workers that dial it, also if it cannot dial them.
        if assessment.answering_node_count > 1 || assessment.can_settle {
            return (assessment, expires_at);
        }
        // A node that reaches no other knows nothing about them.
        let registry = self.client.registry();
        let name = registry.get_node(self.node).map(|node| node.name.clone()).unwrap_or_default();
        let problem = Problem {
            severity: Severity::Outage,
            kind: ProblemKind::Isolated,
            cause: format!("{name} reaches no other node"),
            remedy: "Restore its connectivity, or start the other nodes.".to_owned(),
            nodes: vec![name],
        };
        let shard_count = assessment.shard_count;
        (Assessment::new(vec![problem], shard_count, shard_count, 1), expires_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn answer_after(delay: Duration, answer: Result<u8, ()>) -> Result<u8, ()> {
        tokio::time::sleep(delay).await;
        answer
    }

    #[tokio::test]
    async fn silent_status_scanner_is_awaited_only_without_a_majority() {
        for (delay, second_answer, expected) in
            [(DEMAND_PERIOD, Ok(2), [2, 3]), (2 * MINORITY_TIMEOUT, Err(()), [1, 3])]
        {
            let requests = vec![
                answer_after(delay, Ok(1)),
                answer_after(Duration::ZERO, second_answer),
                answer_after(Duration::ZERO, Ok(3)),
            ];
            assert_eq!(collect_answers(requests).await, expected);
        }
    }
}
