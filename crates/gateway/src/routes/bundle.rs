//! Dispute bundles.

use std::time::Duration;

use axum::extract::{Path, Query, State};
use tokio::sync::Semaphore;
use veract_client::Client;
use veract_verifier::{Level, Proof};

use super::processes::{ProcessPath, SlotParameters};
use crate::encoding::Binary;
use crate::error::{ApiError, ApiResult};

/// An export restores and replays a process, so a node runs one at a time.
static EXPORT_PERMITS: Semaphore = Semaphore::const_new(1);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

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
    let export = client.run_verifier(move |verifier| {
        let _permit = permit;
        let (bundle, _) = verifier.export_bundle(path.process, Some(slot), Level::Segment)?;
        verifier.encode_proof(Proof::Bundle(Box::new(bundle)))
    });
    let file = export.await.map_err(|error| {
        ApiError::from_unavailable(format!("{error}; `veract dispute export` has higher limits"))
    })?;
    Ok(Binary(file.into()))
}
