//! Modules and fraud proofs. The object hash in the path proves a download.

use axum::Json;
use axum::extract::{Path, Query, State};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veract_client::{Client, ProofReceipt};
use veract_protocol::policy::UploadSignature;
use veract_protocol::{
    Bytes, Conviction, Error, Hash, NodeId, ProcessId, PublicKey, RegistryVersion, Signature,
};

use super::NoParameters;
use crate::encoding::Binary;
use crate::error::{ApiError, ApiResult};

#[derive(Deserialize, IntoParams)]
pub(super) struct BlobPath {
    /// The object hash of the bytes.
    #[param(value_type = String)]
    hash: Hash,
}

#[derive(Serialize, ToSchema)]
pub(super) struct UploadResponse {
    #[schema(value_type = String)]
    hash: Hash,
    /// A registry version that includes the upload.
    registry_version: u64,
}

/// A closed network requires both, and an open one both or neither.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct UploadParameters {
    /// The public key whose upload this is.
    #[param(value_type = Option<String>)]
    owner: Option<PublicKey>,
    /// Its signature of the upload, in hexadecimal.
    #[param(value_type = Option<String>)]
    signature: Option<Signature>,
}

/// Upload a WebAssembly module
#[utoipa::path(post, path = "/v1/modules", tag = "modules", params(UploadParameters),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, body = UploadResponse), ApiError))]
pub(super) async fn upload_module(
    State(client): State<Client>,
    Query(UploadParameters { owner, signature }): Query<UploadParameters>,
    module: Bytes,
) -> ApiResult<Json<UploadResponse>> {
    if owner.is_some() != signature.is_some() {
        let reason = "the parameters owner and signature require each other".to_owned();
        return Err(ApiError::from_invalid_input(Error::Malformed(reason)));
    }
    let signature =
        owner.zip(signature).map(|(owner, signature)| UploadSignature { owner, signature });
    let hash = client.submit_module(module, signature).await?;
    Ok(Json(UploadResponse { hash, registry_version: client.registry().version() }))
}

/// Download a module as it was uploaded
#[utoipa::path(get, path = "/v1/modules/{hash}", tag = "modules", params(BlobPath),
    responses((status = OK, body = Binary, content_type = "application/octet-stream"), ApiError))]
pub(super) async fn get_module(
    State(client): State<Client>,
    _: Query<NoParameters>,
    Path(path): Path<BlobPath>,
) -> ApiResult<Binary> {
    Ok(Binary(client.get_blob(path.hash).await?))
}

#[derive(Serialize, ToSchema)]
struct RevokedCheckpointView {
    #[schema(value_type = String)]
    process: ProcessId,
    slot: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct FraudProofView {
    #[schema(value_type = String)]
    hash: Hash,
    /// The version that recorded the conviction.
    registry_version: u64,
    #[schema(value_type = Vec<u16>)]
    culprits: Vec<NodeId>,
    revoked_checkpoint: Option<RevokedCheckpointView>,
}

/// List the published fraud proofs, which the registry proves
#[utoipa::path(get, path = "/v1/fraud-proofs", tag = "fraud proofs", responses((status = OK, body = Vec<FraudProofView>), ApiError))]
pub(super) async fn list_fraud_proofs(
    State(client): State<Client>,
    _: Query<NoParameters>,
) -> ApiResult<Json<Vec<FraudProofView>>> {
    let convert_conviction =
        |(version, conviction): &(RegistryVersion, Conviction)| FraudProofView {
            hash: conviction.proof,
            registry_version: *version,
            culprits: conviction.culprits.clone(),
            revoked_checkpoint: conviction
                .revoked_checkpoint
                .map(|(process, slot)| RevokedCheckpointView { process, slot }),
        };
    let registry = client.get_current_registry().await?;
    Ok(Json(registry.convictions().iter().map(convert_conviction).collect()))
}

/// Download a published fraud proof file
#[utoipa::path(get, path = "/v1/fraud-proofs/{hash}", tag = "fraud proofs", params(BlobPath),
    responses((status = OK, body = Binary, content_type = "application/octet-stream"), ApiError))]
pub(super) async fn get_fraud_proof(
    State(client): State<Client>,
    _: Query<NoParameters>,
    Path(path): Path<BlobPath>,
) -> ApiResult<Binary> {
    Ok(Binary(client.get_blob(path.hash).await?))
}

#[derive(Serialize, ToSchema)]
pub(super) struct ProofResponse {
    /// False if earlier proofs have the effect of this one. The network then does not keep it.
    recorded: bool,
    /// Null unless it is recorded.
    #[schema(value_type = Option<String>)]
    hash: Option<Hash>,
    /// A registry version that convicts the culprits.
    registry_version: u64,
}

/// Submit a fraud proof file
#[utoipa::path(post, path = "/v1/fraud-proofs", tag = "fraud proofs",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, body = ProofResponse), ApiError))]
pub(super) async fn submit_fraud_proof(
    State(client): State<Client>,
    _: Query<NoParameters>,
    file: Bytes,
) -> ApiResult<Json<ProofResponse>> {
    let ProofReceipt { proof, registry_version } = client.submit_fraud_proof(file).await?;
    Ok(Json(ProofResponse { recorded: proof.is_some(), hash: proof, registry_version }))
}
