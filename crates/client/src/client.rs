//! The client handle: signing, and single-message calls on top of streams.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use veract_protocol::limits::{DEFAULT_TTL, MAX_LANE_COUNT};
use veract_protocol::{
    Body, ClientMessage, Creator, Error, Genesis, Hash, MessageId, NodeRole, ProcessId, PublicKey,
    Registry, SecretKey, ShardId, Signature, Spawn, Timestamp,
};

use crate::ClientLimits;
use crate::dispatcher::DispatcherHandle;
use crate::stream::Subscriber;
use crate::{
    AssignedMessage, Cascade, ClientError, Completion, EventKind, Requester, Result, Signer,
    StreamOptions,
};

/// A verifying client of one network. Clones are cheap and share connections.
#[derive(Clone)]
pub struct Client {
    requester: Requester,
    /// Indexed by lane. A dispatcher starts with its lane's first message.
    dispatchers: Arc<[OnceLock<DispatcherHandle>]>,
}

impl Client {
    /// Validates `genesis` and loads the current registry and the network's time.
    pub async fn connect(genesis: Genesis) -> Result<Self> {
        let client = Self::new(Registry::new(genesis).map_err(ClientError::Rejected)?);
        client.load_latest_state().await.map(|()| client)
    }

    /// Like [`Self::load_network_state`], and also asks a storage majority for a later recovery.
    pub async fn load_latest_state(&self) -> Result<()> {
        let base = self.registry();
        self.load_network_state(None).await?;
        if self.adopt_later_history(&base).await == Ok(true) {
            self.load_network_state(None).await?;
        }
        Ok(())
    }

    /// Loads the registry and the network's time, and fails within seconds if no storage node answers.
    ///
    /// With a `target`, it connects to that process's scheduler meanwhile and accepts the registry
    /// of any replica, which is the quickest way to a first message.
    pub async fn load_network_state(&self, target: Option<ProcessId>) -> Result<()> {
        let base = self.registry();
        let result = self.load_registry_and_time(target).await;
        // The first records may have come from a replica that has missed a recovery.
        if matches!(result, Err(ClientError::InvalidAnswer(_)))
            && self.adopt_later_history(&base).await == Ok(true)
        {
            return self.load_registry_and_time(target).await;
        }
        result
    }

    async fn load_registry_and_time(&self, target: Option<ProcessId>) -> Result<()> {
        let requester = self.with_lookup_timeout(2);
        target.inspect(|target| self.prepare_shard(target.shard()));
        requester.synchronize().await?;
        if target.is_none() {
            requester.refresh_registry().await?;
        }
        Ok(())
    }

    /// Creates a client from a trusted `registry` without any I/O. It connects on first use.
    pub fn new(registry: impl Into<Arc<Registry>>) -> Self {
        Self::with_limits(registry, ClientLimits::default())
    }

    /// Like [`Self::new`], with other than the default `limits`.
    pub fn with_limits(registry: impl Into<Arc<Registry>>, limits: ClientLimits) -> Self {
        let dispatchers = (0..MAX_LANE_COUNT).map(|_| OnceLock::new()).collect();
        Self { requester: Requester::new(registry.into(), limits), dispatchers }
    }

    /// Returns a clone whose calls fail after `timeout` instead of [`crate::DEFAULT_TIMEOUT`].
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            requester: self.requester.with_timeout(timeout),
            dispatchers: self.dispatchers.clone(),
        }
    }

    /// Signs a message with a random nonce, and the default validity period from
    /// [`Requester::get_network_time`].
    pub fn sign_message(
        &self,
        key: &SecretKey,
        target: ProcessId,
        payload: impl Into<Bytes>,
    ) -> ClientMessage {
        self.sign_body(key, target, veract_protocol::generate_nonce(), Body::from_payload(payload))
    }

    /// Signs the message that spawns a process in `shard`. Its `target` is the process id.
    pub fn sign_spawn(
        &self,
        key: &SecretKey,
        shard: ShardId,
        spawn: Spawn,
        payload: impl Into<Bytes>,
    ) -> ClientMessage {
        let (target, nonce, body) = build_spawn(key.public_key(), shard, spawn, payload.into());
        self.sign_body(key, target, nonce, body)
    }

    /// Like [`Self::sign_message`], for any signer and body. It first checks the network's time.
    pub async fn sign_body_with(
        &self,
        key: &dyn Signer,
        target: ProcessId,
        body: Body,
    ) -> Result<ClientMessage> {
        self.prepare_signing(target.shard()).await;
        self.sign_with_nonce(key, target, veract_protocol::generate_nonce(), None, body).await
    }

    /// Like [`Self::sign_spawn`], for any signer. It first checks the network's time.
    pub async fn sign_spawn_with(
        &self,
        key: &dyn Signer,
        shard: ShardId,
        spawn: Spawn,
        payload: impl Into<Bytes>,
    ) -> Result<ClientMessage> {
        let (target, nonce, body) = build_spawn(key.public_key(), shard, spawn, payload.into());
        self.prepare_signing(shard).await;
        self.sign_with_nonce(key, target, nonce, None, body).await
    }

    /// Like [`ClientMessage::sign`]. The expiry is by default a minute after the network's time.
    pub async fn sign_with_nonce(
        &self,
        key: &dyn Signer,
        target: ProcessId,
        nonce: u64,
        expires_at: Option<Timestamp>,
        body: Body,
    ) -> Result<ClientMessage> {
        let (sender, signature) = (key.public_key(), Signature([0; 64]));
        let expires_at = expires_at.unwrap_or_else(|| self.get_network_time() + DEFAULT_TTL);
        let mut message = ClientMessage { sender, target, nonce, expires_at, body, signature };
        let network_id = self.registry().network_id();
        message.signature = key.sign_digest(network_id, message.compute_id().into()).await?;
        Ok(message)
    }

    /// Returns a random home shard of the scheduler named `scheduler`, or of any scheduler.
    pub fn choose_shard(&self, scheduler: Option<&str>) -> Result<ShardId> {
        self.derive_shard(scheduler, veract_protocol::generate_nonce())
    }

    /// Like [`Self::choose_shard`], but the same `seed` gives the same shard under the same homes.
    pub fn derive_shard(&self, scheduler: Option<&str>, seed: u64) -> Result<ShardId> {
        let registry = self.registry();
        let shard_count = registry.parameters().open_shard_count();
        let Some(name) = scheduler else {
            return Ok(ShardId((seed % u64::from(shard_count)) as u16));
        };
        let reject = |reason: String| ClientError::Rejected(Error::Malformed(reason));
        let node = registry.find_node_by_name(name).filter(|node| node.role == NodeRole::Scheduler);
        let node = node.ok_or_else(|| reject(format!("no scheduler is named {name:?}")))?;
        let mut shards = registry.get_home_shards(node.id);
        shards.retain(|shard| shard.0 < shard_count);
        let shard = seed.checked_rem(shards.len() as u64).map(|index| shards[index as usize]);
        shard.ok_or_else(|| reject(format!("scheduler {name:?} is not the home of any shard")))
    }

    /// Like [`Self::derive_shard`], but refuses `scheduler` only if the current registry lacks it.
    pub async fn resolve_shard(&self, scheduler: Option<&str>, seed: u64) -> Result<ShardId> {
        // An idle client has not learned of added lanes.
        self.get_recent_registry().await;
        if let Ok(shard) = self.derive_shard(scheduler, seed) {
            return Ok(shard);
        }
        self.get_current_registry().await?;
        self.derive_shard(scheduler, seed)
    }

    /// Returns a shard whose committee has at least `min_size` compute units. `seed` selects among them.
    pub async fn resolve_committee_shard(&self, min_size: u8, seed: u64) -> Result<ShardId> {
        let registry = self.get_current_registry().await?;
        let parameters = registry.parameters();
        let is_large =
            |shard: &ShardId| parameters.get_shard_range(*shard).committee_size >= min_size;
        let shards =
            Vec::from_iter((0..parameters.open_shard_count()).map(ShardId).filter(is_large));
        let shard = seed.checked_rem(shards.len() as u64).map(|index| shards[index as usize]);
        shard.ok_or_else(|| {
            ClientError::Rejected(Error::Malformed(format!(
                "no lane has committees of {min_size} compute units; the administrator adds one with \
                 `veract network add-lanes --count 1 --committee-size {min_size}`"
            )))
        })
    }

    /// Spawns a process of the uploaded `module`, and returns its id once the spawn has a slot.
    pub async fn spawn(
        &self,
        key: &dyn Signer,
        module: Hash,
        scheduler: Option<&str>,
        payload: impl Into<Bytes>,
    ) -> Result<ProcessId> {
        let shard = self.resolve_shard(scheduler, veract_protocol::generate_nonce()).await?;
        let spawn = Spawn::new(module, key.public_key());
        let message = self.sign_spawn_with(key, shard, spawn, payload).await?;
        Ok(self.submit(message).await?.entry().process())
    }

    /// Signs and submits one message.
    pub async fn send(
        &self,
        key: &dyn Signer,
        target: ProcessId,
        payload: impl Into<Bytes>,
    ) -> Result<AssignedMessage> {
        self.submit(self.sign_body_with(key, target, Body::from_payload(payload)).await?).await
    }

    /// Submits `message` and returns its verified assignment. Repeating the call is safe.
    pub async fn submit(&self, message: ClientMessage) -> Result<AssignedMessage> {
        Ok(self.complete_message(message, Completion::Assigned).await?.0)
    }

    /// Submits `message` and waits until it is settled. Repeating the call is safe.
    pub async fn settle(&self, message: ClientMessage) -> Result<(AssignedMessage, Cascade)> {
        let (assigned, cascade) = self.complete_message(message, Completion::Settled).await?;
        let message_id = assigned.entry().message_id();
        Ok((assigned, cascade.ok_or_else(|| build_shutdown_error(message_id))?))
    }

    pub(crate) fn dispatch_message(
        &self,
        registry: Result<Arc<Registry>>,
        message: ClientMessage,
        subscriber: Subscriber,
    ) {
        let check_message = |registry: Arc<Registry>| {
            message.validate(registry.parameters().shard_count).map_err(ClientError::Rejected)
        };
        if let Err(error) = registry.and_then(check_message) {
            return subscriber.send_last_event(EventKind::Failed(error));
        }
        self.get_dispatcher(message.target.shard()).submit(message, subscriber);
    }

    /// Waits for a recent registry and time, and connects to the scheduler of `shard` meanwhile.
    pub(crate) async fn prepare_submission(&self, shard: ShardId) {
        if !self.has_recent_registry() {
            self.prepare_shard(shard);
        }
        self.get_recent_registry().await;
    }

    /// Like [`Self::prepare_submission`], and also repeats a check of the clock that has failed.
    pub(crate) async fn prepare_signing(&self, shard: ShardId) {
        self.prepare_submission(shard).await;
        // In an outage, the submission reports the failure, with the means of a retry.
        let _ = self.with_lookup_timeout(4).fetch_network_time().await;
    }

    fn prepare_shard(&self, shard: ShardId) {
        if shard.0 < self.registry().parameters().shard_count {
            self.get_dispatcher(shard).prepare_shard(shard);
        }
    }

    fn get_dispatcher(&self, shard: ShardId) -> &DispatcherHandle {
        let lane = self.registry().get_lane(shard);
        let start_dispatcher = || DispatcherHandle::start(&self.requester, lane);
        self.dispatchers[usize::from(lane.0)].get_or_init(start_dispatcher)
    }

    pub(crate) fn sign_body(
        &self,
        key: &SecretKey,
        target: ProcessId,
        nonce: u64,
        body: Body,
    ) -> ClientMessage {
        ClientMessage::sign(
            self.registry().network_id(),
            key,
            target,
            nonce,
            self.get_network_time() + DEFAULT_TTL,
            body,
        )
    }

    async fn complete_message(
        &self,
        message: ClientMessage,
        completion: Completion,
    ) -> Result<(AssignedMessage, Option<Cascade>)> {
        let (submitter, mut events) =
            self.open_stream(StreamOptions { completion, capacity: 1, timeout: self.timeout() });
        let (target, message_id) = (message.target, submitter.submit(message.clone(), 0).await);
        drop(submitter);
        let (mut assigned, mut cascade) = (None, None);
        while let Some(event) = events.receive().await {
            match event.kind {
                EventKind::Assigned(message) => assigned = Some(message),
                EventKind::Settled(settled) => cascade = Some(settled),
                EventKind::Failed(error) => {
                    return Err(self
                        .explain_hold(target, error)
                        .await
                        .with_signed_message(message));
                }
            }
        }
        Ok((assigned.ok_or_else(|| build_shutdown_error(message_id))?, cascade))
    }
}

impl Deref for Client {
    type Target = Requester;

    fn deref(&self) -> &Requester {
        &self.requester
    }
}

/// Returns the target, nonce and body of a new spawn.
fn build_spawn(
    key: PublicKey,
    shard: ShardId,
    spawn: Spawn,
    payload: Bytes,
) -> (ProcessId, u64, Body) {
    let nonce = veract_protocol::generate_nonce();
    let target = spawn.derive_process_id(shard, Creator::Key { key, nonce }, &payload);
    (target, nonce, Body::from_spawn(spawn, payload))
}

fn build_shutdown_error(message_id: MessageId) -> ClientError {
    ClientError::OutcomeUnknown {
        message: None,
        message_id,
        cause: "the client's async runtime has shut down".to_owned(),
    }
}
