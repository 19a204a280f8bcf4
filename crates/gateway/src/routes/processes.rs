//! Processes: heads, states, queries, dry runs and checkpoints.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veract_client::{Answer, Client, ProcessFilter};
use veract_protocol::admission::Head;
use veract_protocol::limits::check_limit;
use veract_protocol::{
    Bytes, Controller, CountedCheckpoint, Hash, ProcessCode, ProcessId, PublicKey, Slot,
    get_encoded_size,
};

use super::NoParameters;
use crate::encoding::{Base64, Binary};
use crate::error::{ApiError, ApiResult};
use crate::limits::serialize_response;
use crate::view::{DryRunView, QueryView, StateView};

const DEFAULT_PROCESS_COUNT: u16 = 50;
const MAX_PROCESS_COUNT: u16 = 1_000;

#[derive(Deserialize, IntoParams)]
pub(super) struct ProcessPath {
    /// A process id.
    #[param(value_type = String)]
    pub process: ProcessId,
}

#[derive(Serialize, ToSchema)]
pub(super) struct ProcessView {
    #[schema(value_type = String)]
    process: ProcessId,
    shard: u16,
    last_slot: u64,
    /// The timestamp of the last entry.
    timestamp: u64,
    spawned: bool,
    /// Whether the id proves that the code never changes.
    immutable: bool,
    #[schema(value_type = Option<String>)]
    owner: Option<PublicKey>,
}

impl From<(ProcessId, Head)> for ProcessView {
    fn from((process, head): (ProcessId, Head)) -> Self {
        Self {
            process,
            shard: process.shard().0,
            last_slot: head.slot,
            timestamp: head.timestamp,
            spawned: head.is_spawned,
            immutable: process.is_immutable(),
            owner: head.owner,
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct ListParameters {
    /// At most 1,000; by default 50.
    count: Option<u16>,
}

/// List the processes with the latest entries, without proof
#[utoipa::path(get, path = "/v1/processes", tag = "processes", params(ListParameters),
    responses((status = OK, body = Vec<ProcessView>), ApiError))]
pub(super) async fn list_processes(
    State(client): State<Client>,
    Query(parameters): Query<ListParameters>,
) -> ApiResult<Json<Vec<ProcessView>>> {
    let count = parameters.count.unwrap_or(DEFAULT_PROCESS_COUNT);
    check_limit("count", count, MAX_PROCESS_COUNT).map_err(ApiError::from_invalid_input)?;
    Ok(Json(client.list_processes(count).await?.into_iter().map(Into::into).collect()))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct SearchParameters {
    /// The public key that spawned a process or its first ancestor.
    #[param(value_type = Option<String>)]
    owner: Option<PublicKey>,
    /// The hash of the module with which a process was spawned.
    #[param(value_type = Option<String>)]
    module: Option<Hash>,
    /// The `next` of the previous page.
    #[param(value_type = Option<String>)]
    from: Option<ProcessId>,
    /// Returns only `proof`, which cannot select by `module`.
    #[serde(default)]
    proof_only: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct SearchResponse {
    /// In ascending order. It may be empty although `next` is not null.
    processes: Vec<ProcessView>,
    /// Null after the last page.
    #[schema(value_type = Option<String>)]
    next: Option<ProcessId>,
    /// With `proof_only`, `Vec<Signed<ProcessList>>`: consecutive pages, which tell their successor.
    #[serde(skip_serializing_if = "Option::is_none")]
    proof: Option<Base64>,
}

/// A response with `proof_only` has at most this many pages, so that empty shards do not use up its timeout.
const MAX_SIGNED_PAGE_COUNT: usize = 64;

/// List a page of the processes of an owner or module
#[utoipa::path(get, path = "/v1/processes/search", tag = "processes", params(SearchParameters),
    responses((status = OK, body = SearchResponse), ApiError))]
pub(super) async fn search_processes(
    State(client): State<Client>,
    Query(SearchParameters { owner, module, from, proof_only }): Query<SearchParameters>,
) -> ApiResult<Json<SearchResponse>> {
    let filter = ProcessFilter { owner, module };
    if proof_only {
        if module.is_some() {
            let cause = "a proof cannot select by module; omit module or proof_only";
            return Err(ApiError::new(axum::http::StatusCode::BAD_REQUEST, cause));
        }
        let (mut search, mut pages) = (client.open_process_search(filter, from), Vec::new());
        let mut process_count = 0;
        while pages.len() < MAX_SIGNED_PAGE_COUNT
            && process_count < veract_packets::PROCESS_PAGE_SIZE
            && let Some(page) = search.read_signed_page().await?
        {
            process_count += page.statement.processes.len();
            pages.push(page);
        }
        let proof = Some(Base64::encode(&pages));
        return Ok(Json(SearchResponse { processes: Vec::new(), next: None, proof }));
    }
    let page = client.find_processes(filter, from).await?;
    let processes = page.processes.into_iter().map(Into::into).collect();
    Ok(Json(SearchResponse { processes, next: page.next, proof: None }))
}

/// Get the head of a process's log, without proof
#[utoipa::path(get, path = "/v1/processes/{process}", tag = "processes", params(ProcessPath),
    responses((status = OK, body = ProcessView), ApiError))]
pub(super) async fn get_process(
    State(client): State<Client>,
    _: Query<NoParameters>,
    Path(path): Path<ProcessPath>,
) -> ApiResult<Json<ProcessView>> {
    Ok(Json((path.process, client.get_head(path.process).await?).into()))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct SlotParameters {
    /// By default, the last certified slot.
    pub slot: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct AnswerResponse<T: ToSchema> {
    #[serde(flatten)]
    view: T,
    /// `Vec<Signed<StateAnswer>>`, or `Vec<Signed<DryRunAnswer>>` for a dry run.
    proof: Base64,
}

impl<T: ToSchema> AnswerResponse<T> {
    fn new<'a, V, S: BorshSerialize>(answer: &'a Answer<V, S>) -> Self
    where
        T: From<&'a Answer<V, S>>,
    {
        Self { view: answer.into(), proof: Base64::encode(&answer.statements) }
    }
}

/// Get the state root after a slot
#[utoipa::path(get, path = "/v1/processes/{process}/state", tag = "processes", params(ProcessPath, SlotParameters),
    responses((status = OK, body = AnswerResponse<StateView>), ApiError))]
pub(super) async fn get_state(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(parameters): Query<SlotParameters>,
) -> ApiResult<Json<AnswerResponse<StateView>>> {
    let answer = client.read_state(path.process, parameters.slot).await?;
    Ok(Json(AnswerResponse::new(&answer)))
}

#[derive(Serialize, ToSchema)]
pub(super) struct CodeView {
    #[serde(flatten)]
    answer: crate::view::AnswerView,
    /// Null until a spawn has succeeded. A retired process keeps its last one.
    #[schema(value_type = Option<String>)]
    module: Option<Hash>,
    /// The public key or process id that can change the code.
    #[schema(value_type = Option<String>)]
    controller: Option<Controller>,
    retired: bool,
    /// The messages that were deferred, and that the code has yet to handle.
    deferred_count: u64,
}

impl From<&Answer<ProcessCode>> for CodeView {
    fn from(answer: &Answer<ProcessCode>) -> Self {
        let ProcessCode { module, controller, is_retired: retired, deferred_count } = answer.value;
        Self { answer: answer.into(), module, controller, retired, deferred_count }
    }
}

/// Get the module and the controller after a slot
#[utoipa::path(get, path = "/v1/processes/{process}/code", tag = "processes", params(ProcessPath, SlotParameters),
    responses((status = OK, body = AnswerResponse<CodeView>), ApiError))]
pub(super) async fn get_code(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(parameters): Query<SlotParameters>,
) -> ApiResult<Json<AnswerResponse<CodeView>>> {
    let answer = client.read_code(path.process, parameters.slot).await?;
    Ok(Json(AnswerResponse::new(&answer)))
}

/// Run a query, whose payload is the request body
#[utoipa::path(post, path = "/v1/processes/{process}/query", tag = "processes", params(ProcessPath, SlotParameters),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, body = AnswerResponse<QueryView>), ApiError))]
pub(super) async fn run_query(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(parameters): Query<SlotParameters>,
    payload: Bytes,
) -> ApiResult<Json<AnswerResponse<QueryView>>> {
    let answer = client.query(path.process, parameters.slot, payload).await?;
    Ok(Json(AnswerResponse::new(&answer)))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct DryRunParameters {
    /// The public key that the guest sees as the sender.
    #[param(value_type = String)]
    sender: PublicKey,
    /// By default, the last certified slot.
    pub slot: Option<u64>,
    /// The message's time in microseconds since the Unix epoch, unless the slot's is later. By default,
    /// the network's current time, or with `slot` the time of that slot.
    timestamp: Option<u64>,
}

/// Execute a message, whose payload is the request body, without storing it
#[utoipa::path(post, path = "/v1/processes/{process}/dry-run", tag = "processes", params(ProcessPath, DryRunParameters),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, body = AnswerResponse<DryRunView>), ApiError))]
pub(super) async fn run_dry_run(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(parameters): Query<DryRunParameters>,
    payload: Bytes,
) -> ApiResult<Response> {
    let DryRunParameters { sender, slot, timestamp } = parameters;
    let answer = match timestamp {
        Some(timestamp) => {
            client.dry_run_at(path.process, slot, timestamp, sender, payload).await?
        }
        None => client.dry_run(path.process, slot, sender, payload).await?,
    };
    let content_bytes = get_encoded_size(&answer.statements);
    serialize_response(content_bytes, move || AnswerResponse::<DryRunView>::new(&answer)).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct CheckpointParameters {
    /// The first slot; by default 1.
    from: Option<u64>,
    /// The last slot; by default the end of the log.
    to: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct CheckpointView {
    slot: u64,
    #[schema(value_type = String)]
    state_root: Hash,
    signers: Vec<u16>,
    /// Whether a fraud proof refuted this checkpoint or an ancestor.
    revoked: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct CheckpointsResponse {
    checkpoints: Vec<CheckpointView>,
    /// `Vec<CountedCheckpoint>`.
    proof: Base64,
}

/// List the checkpoints in a prefix of a slot range
#[utoipa::path(get, path = "/v1/processes/{process}/checkpoints", tag = "processes",
    params(ProcessPath, CheckpointParameters),
    responses((status = OK, body = CheckpointsResponse), ApiError))]
pub(super) async fn list_checkpoints(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(parameters): Query<CheckpointParameters>,
) -> ApiResult<Json<CheckpointsResponse>> {
    let slots = parameters.from.unwrap_or(1)..=parameters.to.unwrap_or(Slot::MAX);
    let checkpoints = client.list_checkpoints(path.process, slots).await?;
    let registry = client.registry();
    let convert_checkpoint = |counted: &CountedCheckpoint| CheckpointView {
        slot: counted.checkpoint.slot,
        state_root: counted.checkpoint.state_root,
        signers: counted.signatures.iter().map(|(signer, _)| signer.0).collect(),
        revoked: registry.is_revoked(counted),
    };
    let proof = Base64::encode(&checkpoints);
    Ok(Json(CheckpointsResponse {
        checkpoints: checkpoints.iter().map(convert_checkpoint).collect(),
        proof,
    }))
}
