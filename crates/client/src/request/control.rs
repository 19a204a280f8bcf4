//! The control lane: the registry, modules and fraud proofs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use veract_packets::{Request, Response};
use veract_protocol::limits::{MAX_MODULE_BYTES, MAX_TIMESTAMP_SKEW, check_limit};
use veract_protocol::policy::UploadSignature;
use veract_protocol::{
    AdministratorCommand, Error, Hash, LaneId, PublicKey, Registry, RegistryChange, RegistryRecord,
    RegistryUpdate, RegistryVersion, Timestamp, ensure, hash_object,
};
use veract_verifier::{abridge_proof, restore_proof};

use super::{Requester, expect_response};
use crate::timing::Backoff;
use crate::{ClientError, Result, Signer, get_wall_time};

/// A call that depends on the current committees refreshes an older registry in the background.
const BACKGROUND_REFRESH_AGE: Duration = Duration::from_secs(1);
/// Such a call waits for the refresh of an older registry.
const MAX_REGISTRY_AGE: Duration = Duration::from_secs(10);

/// What the network has made of a valid fraud proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProofReceipt {
    /// Its hash in the registry. `None` if it was not recorded, because earlier proofs have its effect.
    pub proof: Option<Hash>,
    /// A version that convicts its culprits: that of its own record, if it has one.
    pub registry_version: RegistryVersion,
}

impl ProofReceipt {
    /// Looks up `proof` in a `registry` that has its effect.
    pub fn from_registry(registry: &Registry, proof: Hash) -> Self {
        match registry.convictions().iter().find(|(_, conviction)| conviction.proof == proof) {
            Some((version, _)) => Self { proof: Some(proof), registry_version: *version },
            None => Self { proof: None, registry_version: registry.version() },
        }
    }
}

/// The latest verified registry.
pub(super) struct RegistryCache {
    current: RwLock<Arc<Registry>>,
    created_at: Instant,
    /// The end of the last attempt to synchronize, on the monotonic and the wall clock.
    refreshed_at: Mutex<Option<(Instant, Timestamp)>>,
    /// Locked during a refresh, so that concurrent calls share one.
    refresh: Arc<tokio::sync::Mutex<()>>,
}

impl RegistryCache {
    pub fn new(registry: Arc<Registry>) -> Self {
        Self {
            current: RwLock::new(registry),
            created_at: Instant::now(),
            refreshed_at: Mutex::new(None),
            refresh: Arc::default(),
        }
    }

    fn record_refresh(&self) {
        *self.refreshed_at.lock() = Some((Instant::now(), get_wall_time()));
    }

    /// A step of the wall clock, or a suspension of this machine, voids the last synchronization.
    fn get_age(&self) -> Duration {
        let Some((instant, wall_time)) = *self.refreshed_at.lock() else { return Duration::MAX };
        let age = instant.elapsed();
        let step = get_wall_time().abs_diff(wall_time + age.as_micros() as Timestamp);
        if step > MAX_TIMESTAMP_SKEW { Duration::MAX } else { age }
    }
}

impl Requester {
    /// The latest registry that this client has verified.
    pub fn registry(&self) -> Arc<Registry> {
        self.shared.registry.current.read().clone()
    }

    /// Adopts `registry`, which the caller has verified, if it is a later version for this network.
    pub fn adopt_registry(&self, registry: Arc<Registry>) {
        let mut current = self.shared.registry.current.write();
        if registry.network_id() == current.network_id() && registry.is_later_than(&current) {
            *current = registry;
        }
    }

    /// Loads and verifies every later registry version.
    pub async fn refresh_registry(&self) -> Result<Arc<Registry>> {
        while self.get_registry_update(self.registry().version()).await?.is_some() {}
        Ok(self.registry())
    }

    /// Loads the registry and the network's time in one round trip, from a replica that may lag a
    /// little. Calls that depend on either repeat this by themselves.
    pub async fn synchronize(&self) -> Result<()> {
        let (requester, lane) = (self.with_lookup_timeout(1), LaneId::CONTROL);
        let (nodes, version) = (self.list_leader_first(lane), self.registry().version());
        // A registry may be ahead of a restored network, and so may the version in a status. So the
        // request also asks for the last record that this client has.
        let after_version = version.saturating_sub(1);
        let verify = |registry: &Registry, response| {
            self.apply_registry_response(registry, after_version, response)
        };
        let request = Request::GetRegistry { after_version };
        let answers = tokio::try_join!(
            requester.get_follower_status(lane, || nodes.clone()),
            requester.request_storage(lane, request, || nodes.clone(), verify)
        );
        let is_doubtful = match answers {
            Ok((status, (_, update))) => {
                self.wait_for_registry(status.registry_version).await?;
                self.check_clock(Some(status.time)).await;
                status.registry_version < version || update.is_none()
            }
            Err(_) => {
                self.refresh_registry().await?;
                self.check_clock(None).await;
                true
            }
        };
        if is_doubtful {
            requester.check_stored_version(version).await?;
        }
        self.shared.registry.record_refresh();
        Ok(())
    }

    /// Fails if a restore has lost `version`, which this client's registry has reached, or replaced
    /// its last record. An unreachable network is no failure.
    async fn check_stored_version(&self, version: RegistryVersion) -> Result<()> {
        match self.require_stored_version(version).await {
            Err(error @ ClientError::InvalidAnswer(_)) => Err(error),
            _ => Ok(()),
        }
    }

    /// Like [`Self::check_stored_version`], and also fails without an answer.
    async fn require_stored_version(&self, version: RegistryVersion) -> Result<()> {
        let Some(previous_version) = version.checked_sub(1) else { return Ok(()) };
        match self.get_registry_update(previous_version).await? {
            // That replica may only lag.
            None => self.get_current_registry().await.map(drop),
            Some(_) => Ok(()),
        }
    }

    pub(crate) fn has_recent_registry(&self) -> bool {
        self.shared.registry.get_age() <= MAX_REGISTRY_AGE
    }

    /// Returns a registry that is at most a few seconds old, unless storage is unreachable.
    pub async fn get_recent_registry(&self) -> Arc<Registry> {
        if !self.has_recent_registry() {
            let _guard = self.shared.registry.refresh.lock().await;
            if !self.has_recent_registry() {
                self.try_refresh_registry().await;
            }
        }
        self.refresh_old_registry();
        self.registry()
    }

    /// Returns records that follow `after_version`, which this client's registry must have reached.
    /// The records that are new to this client are verified and applied.
    pub async fn get_registry_update(
        &self,
        after_version: RegistryVersion,
    ) -> Result<Option<RegistryUpdate>> {
        let verify = |registry: &Registry, response| {
            self.apply_registry_response(registry, after_version, response)
        };
        self.request_leader_first(LaneId::CONTROL, Request::GetRegistry { after_version }, verify)
            .await
    }

    /// Returns the updates that lead from genesis to `minimum_version` or beyond.
    pub async fn get_registry_history(
        &self,
        minimum_version: RegistryVersion,
    ) -> Result<Vec<RegistryUpdate>> {
        let (mut updates, mut version) = (Vec::new(), 0);
        while version < minimum_version {
            let update = self.get_registry_update(version).await?;
            let update = update.ok_or_else(|| {
                ClientError::NotFound(format!("registry update after version {version}"))
            })?;
            version = update.base_version + update.records.len() as u64;
            updates.push(update);
        }
        Ok(updates)
    }

    /// Stores `module`, unless the registry has it, and returns its hash. A closed network refuses
    /// this anonymous upload.
    pub async fn upload_module(&self, module: impl Into<Bytes>) -> Result<Hash> {
        self.submit_module(module.into(), None).await
    }

    /// Like [`Self::upload_module`], as the owner with `key`.
    pub async fn upload_module_as(
        &self,
        key: &dyn Signer,
        module: impl Into<Bytes>,
    ) -> Result<Hash> {
        let (module, network_id) = (module.into(), self.registry().network_id());
        let digest = UploadSignature::compute_digest(hash_object(&module));
        let signature = key.sign_digest(network_id, digest).await?;
        self.submit_module(module, Some(UploadSignature { owner: key.public_key(), signature }))
            .await
    }

    /// Like [`Self::upload_module`], with a `signature` that its owner has made elsewhere.
    pub async fn submit_module(
        &self,
        module: Bytes,
        signature: Option<UploadSignature>,
    ) -> Result<Hash> {
        check_limit("module size in bytes", module.len(), MAX_MODULE_BYTES)
            .map_err(ClientError::Rejected)?;
        let hash = hash_object(&module);
        // A recovery may have lost it since the last refresh.
        if self.registry().has_module(hash) && self.confirm_module(hash).await? {
            return Ok(hash);
        }
        let request = match signature {
            Some(signature) => Request::UploadSignedModule(module, signature),
            None => Request::UploadModule(module),
        };
        let started_at = Instant::now();
        loop {
            if let Err(error) = self.change_registry(request.clone()).await {
                let owner = signature.map(|signature| signature.owner);
                self.repeat_upload(request.clone(), hash, owner, error).await?;
            }
            // A replica that has missed a recovery acknowledges a module of the abandoned history.
            if self.get_current_registry().await?.has_module(hash) {
                return Ok(hash);
            } else if started_at.elapsed() >= self.timeout {
                let cause = format!("a storage node has acknowledged the absent module {hash}");
                return Err(ClientError::Timeout { timeout: self.timeout, cause });
            }
            tokio::time::sleep(Backoff::Recovery.get_delay(started_at.elapsed())).await;
        }
    }

    /// Returns whether the current registry has the module `hash`.
    async fn confirm_module(&self, hash: Hash) -> Result<bool> {
        let registry = self.get_current_registry().await?;
        // A rollback of every host keeps the recovery epoch, and may reach the same version.
        self.require_stored_version(registry.version()).await?;
        Ok(registry.has_module(hash))
    }

    /// Repeats an upload whose `error` may come from the policy in a lagging replica's registry.
    async fn repeat_upload(
        &self,
        request: Request,
        hash: Hash,
        owner: Option<PublicKey>,
        error: ClientError,
    ) -> Result<()> {
        let ClientError::Rejected(Error::Unauthorized(_) | Error::LimitExceeded { .. }) = error
        else {
            return Err(error);
        };
        let registry = self.get_current_registry().await?;
        if registry.has_module(hash) {
            return Ok(());
        }
        registry.policy().check_upload(owner).map_err(ClientError::Rejected)?;
        match self.change_registry(request).await {
            Err(ClientError::Rejected(claim @ Error::Unauthorized(_))) => {
                Err(ClientError::Timeout {
                    timeout: self.timeout,
                    cause: format!("a storage node refused a valid upload: {claim}"),
                })
            }
            outcome => outcome.map(drop),
        }
    }

    /// Submits a fraud proof file. The network publishes it unless earlier proofs have its effect.
    pub async fn submit_fraud_proof(&self, file: impl Into<Bytes>) -> Result<ProofReceipt> {
        let blob = abridge_proof(file.into(), self.registry().network_id());
        let blob = blob.map_err(ClientError::Rejected)?;
        let hash = hash_object(&blob);
        self.change_registry(Request::SubmitFraudProof(blob)).await?;
        Ok(ProofReceipt::from_registry(&self.registry(), hash))
    }

    /// Makes the network revoke the keys that `updates`, a history that a recovery has abandoned, refuse.
    #[doc(hidden)]
    pub async fn repeat_revocations(&self, updates: &[RegistryUpdate]) -> Result<()> {
        let request = Request::RepeatRevocations(veract_protocol::encode(&updates).into());
        self.change_registry(request).await.map(drop)
    }

    /// Returns the file of the published fraud proof `hash`, with all its registry records.
    pub async fn get_fraud_proof(&self, hash: Hash) -> Result<Vec<u8>> {
        let blob = self.get_blob(hash).await?;
        let registry = self.refresh_registry().await?;
        let updates = self.get_registry_history(registry.version()).await?;
        let records = updates.iter().flat_map(|update| &update.records);
        restore_proof(&blob, registry.network_id(), records).map_err(ClientError::Rejected)
    }

    /// Applies `command`, and returns the registry version that includes it. Repeating the call is safe.
    pub async fn change_membership(
        &self,
        command: AdministratorCommand,
    ) -> Result<RegistryVersion> {
        let claim = match self.change_registry(Request::ChangeMembership(command.clone())).await {
            Err(ClientError::Rejected(claim)) => claim,
            outcome => return outcome,
        };
        // The replica may lag, or an earlier attempt may have applied the command.
        let registry = self.get_current_registry().await?;
        if let Some(version) =
            self.find_change(&RegistryChange::Membership(command.clone())).await?
        {
            return Ok(version);
        }
        let record = registry.build_record(RegistryChange::Membership(command.clone()));
        registry.apply_record(&record).map_err(ClientError::Rejected)?;
        let repetition = self.change_registry(Request::ChangeMembership(command)).await;
        repetition.map_err(|error| match error {
            ClientError::Rejected(_) => ClientError::Timeout {
                timeout: self.timeout,
                cause: format!("a storage node refused a valid command: {claim}"),
            },
            error => error,
        })
    }

    /// Returns the module or published fraud proof whose object hash is `hash`.
    pub async fn get_blob(&self, hash: Hash) -> Result<Bytes> {
        let verify = |_: &Registry, response| check_object(hash, expect_response!(response, Blob)?);
        self.request_leader_first(LaneId::CONTROL, Request::GetBlob(hash), verify).await
    }

    /// Starts a background refresh unless the last one was recent.
    pub(crate) fn refresh_old_registry(&self) {
        if self.shared.registry.get_age() > BACKGROUND_REFRESH_AGE {
            self.start_registry_refresh();
        }
    }

    /// Every round of a request calls this, since the registry may name nodes that are gone. A new
    /// client is about to load the registry itself.
    pub(super) fn refresh_expired_registry(&self) {
        if !self.has_recent_registry()
            && self.shared.registry.created_at.elapsed() > MAX_REGISTRY_AGE
        {
            self.start_registry_refresh();
        }
    }

    pub(super) fn observe_registry_version(&self, version: RegistryVersion) {
        if version > self.registry().version() {
            self.start_registry_refresh();
        }
    }

    /// Refreshes the registry in the background, unless a refresh is running.
    pub(crate) fn start_registry_refresh(&self) {
        if let Ok(guard) = self.shared.registry.refresh.clone().try_lock_owned() {
            let requester = self.clone();
            tokio::spawn(async move {
                requester.try_refresh_registry().await;
                drop(guard);
            });
        }
    }

    /// The future is boxed because a refresh makes requests that can start a refresh.
    fn try_refresh_registry(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            let requester = self.with_lookup_timeout(1);
            let refresh = tokio::time::timeout(requester.timeout, requester.synchronize()).await;
            if !matches!(refresh, Ok(Ok(()))) {
                tracing::debug!(?refresh, "registry refresh failed");
                // Later calls continue with the old registry, and retry in the background.
                self.shared.registry.record_refresh();
            }
            // The replica that has answered may have missed a recovery, or this client has.
            self.start_history_check(matches!(refresh, Ok(Err(ClientError::InvalidAnswer(_)))));
        })
    }

    pub(super) async fn change_registry(&self, request: Request) -> Result<RegistryVersion> {
        let verify = |_: &Registry, response| expect_response!(response, Registered);
        let version = self.request_leader_first(LaneId::CONTROL, request, verify).await?;
        self.wait_for_registry(version).await.map(|_| version)
    }

    /// Returns the registry once it has reached the certified `version`.
    pub(super) async fn wait_for_registry(
        &self,
        version: RegistryVersion,
    ) -> Result<Arc<Registry>> {
        // Another task may adopt `version` at any moment, so each iteration reads the registry once.
        loop {
            let registry = self.registry();
            let after_version = registry.version();
            if after_version >= version {
                return Ok(registry);
            }
            let verify = |registry: &Registry, response| {
                let update = self.apply_registry_response(registry, after_version, response)?;
                let cause = || format!("replica lacks registry version {version}");
                update.ok_or_else(|| Error::Unavailable(cause()))
            };
            let request = Request::GetRegistry { after_version };
            self.request_leader_first(LaneId::CONTROL, request, verify).await?;
        }
    }

    /// Returns the registry version that `change` produced, if this client's registry has it.
    pub(super) async fn find_change(
        &self,
        change: &RegistryChange,
    ) -> Result<Option<RegistryVersion>> {
        let is_match = |record: &RegistryRecord| record.change == *change;
        let updates = self.get_registry_history(self.registry().version()).await?;
        Ok(updates.iter().find_map(|update| {
            Some(update.base_version + update.records.iter().position(is_match)? as u64 + 1)
        }))
    }

    fn apply_registry_response(
        &self,
        registry: &Registry,
        after_version: RegistryVersion,
        response: Response,
    ) -> Result<Option<RegistryUpdate>, Error> {
        let Some(update) = expect_response!(response, Registry)? else { return Ok(None) };
        ensure!(
            update.base_version <= after_version
                && update.records.len() as u64 > after_version - update.base_version,
            Malformed,
            "registry update does not follow version {after_version}"
        );
        self.adopt_registry(Arc::new(registry.apply_update(&update)?));
        Ok(Some(update))
    }
}

pub(super) fn check_object(expected: Hash, object: Bytes) -> Result<Bytes, Error> {
    let actual = hash_object(&object);
    ensure!(actual == expected, InvalidProof, "object has hash {actual}, expected {expected}");
    Ok(object)
}
