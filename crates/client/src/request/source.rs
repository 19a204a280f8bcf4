//! The network as a data source for [`veract_verifier`].

use bytes::Bytes;
use tokio::runtime::Handle;
use veract_packets::{Request, Response};
use veract_protocol::{
    Assignment, Attested, BlockRange, CertifiedCheckpoint, CertifiedGrant, ConfirmedHeight,
    CountedCheckpoint, Error, ExecutionResult, Hash, Height, LaneId, LaneProof, LogPage, MessageId,
    NodeId, OriginClaim, OriginDenial, Outcome, ProcessId, Registry, RegistryUpdate,
    RegistryVersion, Result, Signed, Slot, SlotClaim, SlotDenial, StateAnswer, ensure,
    get_term_epoch,
};
use veract_verifier::{DataSource, LogDetail, Proof, Verifier, Vm};

use super::{Answer, Requester, expect_response};
use crate::ClientError;
use crate::timing::Backoff;

/// A verifier continues without a compute unit that takes longer than this.
const UNIT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(3);

impl Requester {
    /// Runs `operation` on a blocking thread, with a verifier that reads from this network.
    /// It gives no verdict if a recovery has abandoned this client's registry, or if `operation`
    /// fails across a recovery.
    pub async fn run_verifier<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Verifier) -> veract_verifier::Result<T> + Send + 'static,
    ) -> veract_verifier::Result<T> {
        use veract_verifier::Error::{Invalid, Source};

        self.adopt_later_history(&self.registry()).await.map_err(Source)?;
        let epoch = self.registry().recovery_epoch();
        let result = self.run_verifier_across_recoveries(operation).await;
        // Data of two histories may differ without anybody's fault.
        if let Err(
            Invalid(cause) | Source(cause @ (Error::InvalidProof(_) | Error::InvalidSignature(_))),
        ) = &result
        {
            self.adopt_later_history(&self.registry()).await.map_err(Source)?;
            let current_epoch = self.registry().recovery_epoch();
            if current_epoch != epoch {
                return Err(Source(Error::Unavailable(format!(
                    "the check began before the recovery of epoch {current_epoch} was known; start \
                     again ({cause})"
                ))));
            }
        }
        result
    }

    /// Returns a proof file of the `answer` to `query`, which verifies offline.
    pub async fn export_answer(
        &self,
        query: Bytes,
        answer: &Answer<Outcome>,
    ) -> veract_verifier::Result<Vec<u8>> {
        let answers = answer.statements.clone();
        self.run_verifier(move |verifier| {
            verifier.encode_proof(Proof::Answer(verifier.export_answer(query, answers)?.into()))
        })
        .await
    }

    /// Like [`Self::run_verifier`], for a watcher, which has to fail if a recovery loses its slots.
    pub async fn run_verifier_across_recoveries<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Verifier) -> veract_verifier::Result<T> + Send + 'static,
    ) -> veract_verifier::Result<T> {
        let source = NetworkSource::new(self.clone());
        let task = tokio::task::spawn_blocking(move || {
            let genesis = source.requester.registry().genesis().clone();
            let limits = source.requester.shared.limits;
            let vm = Vm::new(&genesis.parameters)?
                .with_tiered_compilation()
                .with_memory_limit(limits.max_process_memory_bytes);
            let mut verifier = Verifier::new(genesis, &vm, &source)?;
            verifier.set_export_limits(limits.export);
            operation(&verifier)
        });
        task.await.map_err(|error| veract_verifier::Error::Host(error.to_string()))?
    }
}

/// Blocking reads through a [`Requester`]. It must not be called from an asynchronous task.
pub struct NetworkSource {
    requester: Requester,
    runtime: Handle,
}

impl NetworkSource {
    /// Creates a source whose requests run on the current Tokio runtime.
    pub fn new(requester: Requester) -> Self {
        Self { requester, runtime: Handle::current() }
    }

    fn wait_for<T>(&self, request: impl Future<Output = crate::Result<T>>) -> Result<T> {
        self.runtime.block_on(request).map_err(|error| match error {
            ClientError::Rejected(error) | ClientError::InvalidAnswer(error) => error,
            ClientError::NotFound(item) => Error::NotFound(item),
            error => Error::Unavailable(error.to_string()),
        })
    }

    /// Spreads large reads over the replicas. `extract` fails retryably for one that lags.
    fn read_from_replicas<T>(
        &self,
        lane: LaneId,
        request: Request,
        extract: impl Fn(&Registry, Response) -> Result<T>,
    ) -> Result<T> {
        self.wait_for(self.requester.request_any_replica(lane, request, extract, |_| false))
    }

    fn request_unit(&self, unit: NodeId, process: ProcessId, request: Request) -> Result<Response> {
        let lane = self.wait_for(self.requester.resolve_process_lane(process))?;
        let started_at = std::time::Instant::now();
        let retry_overload = async {
            loop {
                match self.requester.request_node(unit, lane, request.clone()).await {
                    Err(Error::Overloaded(_)) => {
                        tokio::time::sleep(Backoff::Overload.get_delay(started_at.elapsed())).await
                    }
                    response => return response,
                }
            }
        };
        let response = self
            .runtime
            .block_on(async { tokio::time::timeout(UNIT_TIMEOUT, retry_overload).await });
        response.unwrap_or_else(|_| {
            Err(Error::Unavailable(format!("node {unit} did not respond within {UNIT_TIMEOUT:?}")))
        })
    }
}

/// Fails retryably for a replica that has missed a recovery. A verifier would call its `proof` invalid.
pub(super) fn check_history(registry: &Registry, proof: &LaneProof) -> Result<()> {
    let known_epoch = registry.recovery_epoch();
    ensure!(
        get_term_epoch(proof.certificate.certificate.vote.term) >= known_epoch,
        Unavailable,
        "replica has missed the recovery of epoch {known_epoch}"
    );
    Ok(())
}

impl DataSource for NetworkSource {
    fn get_registry_update(
        &self,
        after_version: RegistryVersion,
    ) -> Result<Option<RegistryUpdate>> {
        match self.wait_for(self.requester.get_registry_update(after_version))? {
            // That replica lags behind those from which this client has its registry.
            None if after_version < self.requester.registry().version() => {
                self.find_registry_update(after_version)
            }
            update => Ok(update),
        }
    }

    fn find_registry_update(
        &self,
        after_version: RegistryVersion,
    ) -> Result<Option<RegistryUpdate>> {
        let request = Request::GetRegistry { after_version };
        self.read_from_replicas(LaneId::CONTROL, request, |registry, response| {
            let update = expect_response!(response, Registry)?;
            update
                .iter()
                .try_for_each(|update| check_history(registry, &update.proof.lane_proof))?;
            ensure!(
                update.is_some(),
                Unavailable,
                "replica has no registry version after {after_version}"
            );
            Ok(update)
        })
    }

    fn confirm_registry_version(&self) -> Result<RegistryVersion> {
        let requester = self.requester.with_lookup_timeout(3);
        Ok(self.wait_for(requester.get_current_registry())?.version())
    }

    fn get_blob(&self, hash: Hash) -> Result<Bytes> {
        self.wait_for(self.requester.get_blob(hash))
    }

    fn get_objects(&self, process: ProcessId, hashes: &[Hash]) -> Result<Vec<Bytes>> {
        self.wait_for(self.requester.get_objects(process, hashes))
    }

    fn confirm_height(&self, lane: LaneId) -> Result<ConfirmedHeight> {
        self.wait_for(self.requester.confirm_height(lane))
    }

    fn read_blocks(
        &self,
        lane: LaneId,
        first_height: Height,
        last_height: Height,
    ) -> Result<BlockRange> {
        self.read_from_replicas(
            lane,
            Request::ReadBlocks { first_height, last_height },
            |registry, response| {
                let range = expect_response!(response, Blocks)?.ok_or_else(|| {
                    Error::Unavailable(format!("replica lacks block {first_height}"))
                })?;
                check_history(registry, &range.proof).map(|()| range)
            },
        )
    }

    fn find_lost_slot(&self, process: ProcessId) -> Result<Option<Slot>> {
        self.wait_for(self.requester.find_lost_slot(process))
    }

    fn get_last_slot(&self, process: ProcessId) -> Result<Slot> {
        Ok(self.wait_for(self.requester.get_heads(&[process]))?.first().map_or(0, |head| head.slot))
    }

    fn confirm_slot(&self, process: ProcessId, slot: Slot, last_slot: Slot) -> Result<Slot> {
        self.wait_for(self.requester.require_slot(process, slot, last_slot))
    }

    fn read_log(
        &self,
        process: ProcessId,
        first_slot: Slot,
        last_slot: Slot,
        detail: LogDetail,
    ) -> Result<LogPage> {
        let with_provenance = detail == LogDetail::Provenance;
        let request = Request::ReadLog { process, first_slot, last_slot, with_provenance };
        self.read_from_replicas(
            self.wait_for(self.requester.resolve_process_lane(process))?,
            request,
            |registry, response| {
                let page = *expect_response!(response, Log)?;
                ensure!(!page.entries.is_empty(), Unavailable, "replica lacks slot {first_slot}");
                page.anchor
                    .iter()
                    .try_for_each(|anchor| check_history(registry, &anchor.proof.lane_proof))?;
                Ok(page)
            },
        )
    }

    fn find_message(
        &self,
        message_id: MessageId,
        target: Option<ProcessId>,
    ) -> Result<Option<Assignment>> {
        match self.wait_for(self.requester.find_message(message_id, target)) {
            Err(Error::NotFound(_)) => Ok(None),
            assigned => Ok(Some(assigned?.to_assignment())),
        }
    }

    fn find_slots(&self, messages: &[(ProcessId, MessageId)]) -> Result<Vec<Option<Slot>>> {
        self.wait_for(self.requester.find_slots(messages))
    }

    fn get_grant(&self, lane: LaneId, hash: Hash) -> Result<CertifiedGrant> {
        self.wait_for(self.requester.get_grant(lane, hash))
    }

    fn list_checkpoints(
        &self,
        process: ProcessId,
        first_slot: Slot,
        last_slot: Slot,
    ) -> Result<Vec<CountedCheckpoint>> {
        let lane = self.wait_for(self.requester.resolve_process_lane(process))?;
        let request = Request::ListCheckpoints { process, first_slot, last_slot };
        let extract = |_: &Registry, response| expect_response!(response, Checkpoints);
        self.wait_for(self.requester.request_leader_first(lane, request, extract))
    }

    fn prove_checkpoint(&self, process: ProcessId, slot: Slot) -> Result<CertifiedCheckpoint> {
        let lane = self.wait_for(self.requester.resolve_process_lane(process))?;
        let request = Request::ProveCheckpoint { process, slot };
        let extract = |registry: &Registry, response| {
            let certified = expect_response!(response, CertifiedCheckpoint)?;
            check_history(registry, &certified.proof.lane_proof).map(|()| certified)
        };
        Ok(*self.wait_for(self.requester.request_leader_first(lane, request, extract))?)
    }

    fn read_slot_denial(&self, replica: NodeId, claim: SlotClaim) -> Result<Signed<SlotDenial>> {
        let response = self.request_unit(replica, claim.process, Request::DenySlot(claim))?;
        expect_response!(response, SlotDenial).map(|denial| *denial)
    }

    fn read_denial(&self, replica: NodeId, claim: OriginClaim) -> Result<Signed<OriginDenial>> {
        let response = self.request_unit(replica, claim.process, Request::DenyOrigin(claim))?;
        expect_response!(response, Denial).map(|denial| *denial)
    }

    fn read_state_root(
        &self,
        unit: NodeId,
        process: ProcessId,
        slot: Slot,
    ) -> Result<Signed<StateAnswer>> {
        expect_response!(
            self.request_unit(unit, process, Request::ReadState { process, slot, query: None })?,
            State
        )
    }

    fn read_results(
        &self,
        unit: NodeId,
        process: ProcessId,
        slots: &[Slot],
    ) -> Result<Attested<ExecutionResult>> {
        self.read_lane_results(unit, &Vec::from_iter(slots.iter().map(|slot| (process, *slot))))
    }

    fn read_lane_results(
        &self,
        unit: NodeId,
        slots: &[(ProcessId, Slot)],
    ) -> Result<Attested<ExecutionResult>> {
        ensure!(!slots.is_empty(), Malformed, "no results are requested");
        let request = Request::GetResults(slots.to_vec());
        expect_response!(self.request_unit(unit, slots[0].0, request)?, Results)
    }
}
