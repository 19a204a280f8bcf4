//! Genesis, the registry and the health of the network.

use std::time::Duration;

use axum::extract::{Query, State};
use axum::{Extension, Json};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veract_client::Client;
use veract_health::{Assessment, Assessor, AuditSummary, Problem, TimedAssessment};
use veract_packets::LaneStatus;
use veract_protocol::{Genesis, LaneId, NetworkId, Node, NodeId, Registry, ShardId};

use super::NoParameters;
use crate::encoding::Base64;
use crate::error::{ApiError, ApiResult};

/// A lane whose leader does not answer within this time is reported without one.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, ToSchema)]
pub(super) struct GenesisResponse {
    #[schema(value_type = String)]
    network_id: NetworkId,
    #[schema(value_type = Object)]
    genesis: Genesis,
    /// `Genesis`. Its hash must equal a network id that you trust.
    proof: Base64,
}

/// Get the genesis
#[utoipa::path(get, path = "/v1/genesis", tag = "network", responses((status = OK, body = GenesisResponse)))]
pub(super) async fn get_genesis(
    State(client): State<Client>,
    _: Query<NoParameters>,
) -> Json<GenesisResponse> {
    let registry = client.registry();
    let genesis = registry.genesis().clone();
    Json(GenesisResponse {
        network_id: registry.network_id(),
        proof: Base64::encode(&genesis),
        genesis,
    })
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct RegistryParameters {
    /// The caller's registry version; 0 is genesis.
    #[serde(default)]
    after_version: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct RegistryResponse {
    #[schema(value_type = String)]
    network_id: NetworkId,
    /// The latest version that the gateway knows.
    version: u64,
    /// The network's time in microseconds since the Unix epoch, without proof.
    time: u64,
    /// `RegistryUpdate`, or null if there is no later version. Repeat the request until it is null.
    proof: Option<Base64>,
}

/// Get the registry records after a version
#[utoipa::path(get, path = "/v1/registry", tag = "network", params(RegistryParameters),
    responses((status = OK, body = RegistryResponse), ApiError))]
pub(super) async fn get_registry(
    State(client): State<Client>,
    Query(parameters): Query<RegistryParameters>,
) -> ApiResult<Json<RegistryResponse>> {
    // The first also checks the clock.
    let version =
        tokio::join!(client.get_recent_registry(), client.refresh_registry()).1?.version();
    let mut proof = None;
    if parameters.after_version < version {
        proof = client
            .get_registry_update(parameters.after_version)
            .await?
            .as_ref()
            .map(Base64::encode);
    }
    let network_id = client.registry().network_id();
    Ok(Json(RegistryResponse { network_id, version, time: client.get_network_time(), proof }))
}

#[derive(Serialize, ToSchema)]
struct ShardView {
    shard: u16,
    /// The scheduler that serves the shard while it is healthy.
    home: Option<u16>,
    /// The scheduler that holds the shard now.
    holder: Option<u16>,
    #[schema(value_type = Vec<u16>)]
    committee: Vec<NodeId>,
}

#[derive(Serialize, ToSchema)]
struct LaneView {
    /// 65535 is the control lane.
    lane: u16,
    /// Null if no leader answered, like `height` and `certified_time`.
    leader: Option<u16>,
    height: Option<u64>,
    certified_time: Option<u64>,
    #[schema(value_type = Vec<u16>)]
    replicas: Vec<NodeId>,
    /// The replicas that should decode, check and serve the lane.
    #[schema(value_type = Vec<u16>)]
    validators: Vec<NodeId>,
    shards: Vec<ShardView>,
}

impl LaneView {
    fn new(registry: &Registry, lane: LaneId, status: Option<&LaneStatus>) -> Self {
        let convert_shard = |(index, shard): (usize, ShardId)| ShardView {
            shard: shard.0,
            home: registry.get_home(shard).map(|home| home.0),
            holder: status
                .and_then(|status| Some(status.holders.get(index)?.as_ref()?.scheduler.0)),
            committee: registry.get_committee(shard).to_vec(),
        };
        Self {
            lane: lane.0,
            leader: status.and_then(|status| Some(status.leader?.0)),
            height: status.map(|status| status.height),
            certified_time: status.map(|status| status.certified_time),
            replicas: registry.get_replicas(lane).to_vec(),
            validators: registry.get_validators(lane).to_vec(),
            shards: registry.parameters().get_shards(lane).enumerate().map(convert_shard).collect(),
        }
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct HealthResponse {
    /// Whether every node works, and a message to any shard can settle.
    healthy: bool,
    can_settle: bool,
    blocked_shard_count: usize,
    /// The most severe first. Each has `severity` (`outage`, `degraded` or `notice`), `kind`,
    /// `nodes`, `cause` and `remedy`.
    #[schema(value_type = Vec<Object>)]
    problems: Vec<Problem>,
    /// What the auditors report, or null if none runs: `audited_time`, `lag_ms`, `auditor_count`,
    /// `unaudited_lane_count`, `unpublished_proof_count` and `missing_delivery_count`.
    #[schema(value_type = Option<Object>)]
    audit: Option<AuditSummary>,
    /// The milliseconds for which this is current. With 0, the next status scan is late, as when nodes are silent.
    ttl_ms: u32,
}

impl From<TimedAssessment> for HealthResponse {
    fn from(TimedAssessment { assessment, ttl_ms }: TimedAssessment) -> Self {
        let Assessment { healthy, can_settle, blocked_shard_count, problems, audit, .. } =
            assessment;
        Self { healthy, can_settle, blocked_shard_count, problems, audit, ttl_ms }
    }
}

/// Get whether a message can settle, with the cause and remedy of each problem, without proof
#[utoipa::path(get, path = "/v1/health", tag = "network", responses((status = OK, body = HealthResponse)))]
pub(super) async fn get_health(
    Extension(assessor): Extension<Assessor>,
    _: Query<NoParameters>,
) -> Json<HealthResponse> {
    Json(assessor.get_timed_assessment().await.into())
}

#[derive(Serialize, ToSchema)]
pub(super) struct NetworkResponse {
    #[schema(value_type = String)]
    network_id: NetworkId,
    registry_version: u64,
    #[serde(flatten)]
    health: HealthResponse,
    /// Indexed by node id. Each has `id`, `name`, `role`, `public_key`, `address`, `http_url` and `status`.
    #[schema(value_type = Vec<Object>)]
    nodes: Vec<Node>,
    lanes: Vec<LaneView>,
}

/// Get the nodes, lane leaders and shard holders, without proof
#[utoipa::path(get, path = "/v1/network", tag = "network", responses((status = OK, body = NetworkResponse)))]
pub(super) async fn get_network(
    State(client): State<Client>,
    _: Query<NoParameters>,
    Extension(assessor): Extension<Assessor>,
) -> Json<NetworkResponse> {
    let client = client.with_timeout(STATUS_TIMEOUT);
    let registry = client.get_recent_registry().await;
    let describe_lane = async |lane| {
        LaneView::new(&registry, lane, client.get_lane_status(lane).await.ok().as_ref())
    };
    let lanes = registry.parameters().lanes().chain([LaneId::CONTROL]).map(describe_lane);
    let (lanes, assessment) = tokio::join!(join_all(lanes), assessor.get_timed_assessment());
    Json(NetworkResponse {
        network_id: registry.network_id(),
        registry_version: registry.version(),
        health: assessment.into(),
        nodes: registry.nodes().to_vec(),
        lanes,
    })
}
