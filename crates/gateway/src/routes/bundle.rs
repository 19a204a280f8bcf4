//! Dispute bundles.

use std::time::Duration;

use axum::extract::{Path, Query, State};
use tokio::sync::Semaphore;
use veract_client::{Client, NetworkSource};
use veract_verifier::{DEFAULT_MAX_FUEL, ExportLimits, Level, Proof, Verifier, Vm};

use super::processes::{ProcessPath, SlotParameters};
use crate::encoding::Binary;
use crate::error::{ApiError, ApiResult};

/// An export restores and replays a process, so a node runs one at a time.
static EXPORT_PERMITS: Semaphore = Semaphore::const_new(1);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// The export holds a few copies of the state and of the log at once.
const MAX_PROCESS_MEMORY_BYTES: usize = 64 << 20;
const EXPORT_LIMITS: ExportLimits =
    ExportLimits { max_log_bytes: 48 << 20, max_fuel: DEFAULT_MAX_FUEL };

/// Download the file that verifies a slot offline, by replay from the previous checkpoint
#[utoipa::path(get, path = "/v1/processes/{process}/bundle", tag = "processes", params(ProcessPath, SlotParameters),
    responses((status = OK, body = Binary, content_type = "application/octet-stream"), ApiError))]
pub(super) async fn get_bundle(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(parameters): Query<SlotParameters>,
) -> ApiResult<Binary> {
    let slot = client.pin_slot(path.process, parameters.slot).await?;
    let Ok(Ok(permit)) = tokio::time::timeout(QUEUE_TIMEOUT, EXPORT_PERMITS.acquire()).await else {
        return Err(ApiError::from_unavailable("overloaded: other bundles are being exported"));
    };
    // The closure owns the permit, because it keeps running if the caller disconnects.
    let (genesis, source) =
        (client.registry().genesis().clone(), NetworkSource::new((*client).clone()));
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        let vm = Vm::new(&genesis.parameters)?.with_memory_limit(MAX_PROCESS_MEMORY_BYTES);
        let mut verifier = Verifier::new(genesis, &vm, &source)?;
        verifier.set_export_limits(EXPORT_LIMITS);
        let (bundle, _) = verifier.export_bundle(path.process, Some(slot), Level::Segment)?;
        verifier.encode_proof(Proof::Bundle(Box::new(bundle)))
    });
    let file = task.await.map_err(ApiError::from_unavailable)?.map_err(|error| {
        ApiError::from_unavailable(format!("{error}; `veract dispute export` has higher limits"))
    })?;
    Ok(Binary(file.into()))
}
