//! State roots, queries and dry runs: threshold matching answers at a pinned slot.

use std::time::Instant;

use bytes::Bytes;
use veract_packets::{Request, Response};
use veract_protocol::admission::Head;
use veract_protocol::limits::{MAX_PAYLOAD_BYTES, check_limit};
use veract_protocol::{
    Body, DryRunAnswer, Error, FiredTimer, Hash, HashedEntry, NodeId, Outcome, ProcessCode,
    ProcessEvent, ProcessId, PublicKey, Registry, Signed, Slot, StateAnswer, StateValue, Statement,
    Timestamp, ensure, hash_object,
};

use super::failover::Failover;
use super::{Conflict, Requester, expect_response};
use crate::attestation::find_quorum;
use crate::{ClientError, Result};

/// A value that the threshold of one committee signed for the log up to `slot`.
#[derive(Clone, Debug)]
pub struct Answer<T, S = StateAnswer> {
    pub slot: Slot,
    pub log_hash: Hash,
    pub value: T,
    /// The matching statements, from which another client can verify `value`.
    pub statements: Vec<Signed<S>>,
}

/// What a message would do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DryRun {
    /// The time at which the message has run.
    pub timestamp: Timestamp,
    pub outcome: Outcome,
    pub outbox: Vec<(ProcessId, Body)>,
    /// The due timers, which run before the message.
    pub timers: Vec<FiredTimer>,
    pub events: Vec<ProcessEvent>,
}

/// A statement with which a compute unit answers a read.
trait ReadStatement: Statement + Sized {
    fn from_response(response: Response) -> Result<Signed<Self>, Error>;

    /// Returns the process, slot and log hash that the statement is about.
    fn get_position(&self) -> (ProcessId, Slot, Hash);

    /// Returns the conflict between two different answers to one request, if a replay can decide it.
    fn build_conflict(
        first: &Signed<Self>,
        second: &Signed<Self>,
        request: &Request,
    ) -> Option<Conflict>;
}

impl ReadStatement for StateAnswer {
    fn from_response(response: Response) -> Result<Signed<Self>, Error> {
        expect_response!(response, State)
    }

    fn get_position(&self) -> (ProcessId, Slot, Hash) {
        (self.process, self.slot, self.log_hash)
    }

    fn build_conflict(
        first: &Signed<Self>,
        second: &Signed<Self>,
        request: &Request,
    ) -> Option<Conflict> {
        let query = match request {
            Request::ReadState { query, .. } => query.clone(),
            _ => None,
        };
        Some(Conflict::States { answers: Box::new([first.clone(), second.clone()]), query })
    }
}

impl ReadStatement for DryRunAnswer {
    fn from_response(response: Response) -> Result<Signed<Self>, Error> {
        expect_response!(response, DryRun)
    }

    fn get_position(&self) -> (ProcessId, Slot, Hash) {
        (self.process, self.slot, self.log_hash)
    }

    fn build_conflict(_: &Signed<Self>, _: &Signed<Self>, _: &Request) -> Option<Conflict> {
        None
    }
}

/// One member's verified statement and the value that it states.
type Reply<T, S> = (Signed<S>, T);

impl Requester {
    /// Returns the state root of `process` after `slot`, by default its last certified slot.
    pub async fn read_state(&self, process: ProcessId, slot: Option<Slot>) -> Result<Answer<Hash>> {
        let get_root = |answer: &StateAnswer| match answer.value {
            StateValue::Root(root) => Some(root),
            _ => None,
        };
        self.read_at_slot(
            process,
            slot,
            |slot| Request::ReadState { process, slot, query: None },
            get_root,
        )
        .await
    }

    /// Returns the module and controller of `process` after `slot`, by default its last certified slot.
    /// A storage majority confirms that slot, because the answer decides what cannot be undone.
    pub async fn read_code(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
    ) -> Result<Answer<ProcessCode>> {
        if slot.is_some() {
            return self.request_code(process, slot).await;
        }
        let last_slot = Box::pin(self.confirm_last_slot(process)).await?;
        self.read_code_from(process, last_slot).await
    }

    /// Returns the code of `process` after `slot` or a later one.
    pub(super) async fn read_code_from(
        &self,
        process: ProcessId,
        slot: Slot,
    ) -> Result<Answer<ProcessCode>> {
        match self.request_code(process, None).await? {
            answer if answer.slot >= slot => Ok(answer),
            _ => self.request_code(process, Some(slot)).await,
        }
    }

    async fn request_code(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
    ) -> Result<Answer<ProcessCode>> {
        let get_code = |answer: &StateAnswer| match answer.value {
            StateValue::Code(code) => Some(code),
            _ => None,
        };
        self.read_at_slot(process, slot, |slot| Request::ReadCode { process, slot }, get_code).await
    }

    /// Runs the guest's query handler on the state after `slot`, by default the last certified slot.
    /// Concurrent queries share requests that start after each of them.
    pub async fn query(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
        payload: impl Into<Bytes>,
    ) -> Result<Answer<Outcome>> {
        let (payload, called_at) = (payload.into(), Instant::now());
        let _guard = match slot {
            None => match self.join_query_batch(process, &payload).await? {
                Ok(answer) => return Ok(answer),
                Err(guard) => Some(guard),
            },
            Some(_) => None,
        };
        let (payload, payload_hash) = check_payload(payload)?;
        let get_outcome = |answer: &StateAnswer| match &answer.value {
            StateValue::Query { query, outcome } if *query == payload_hash => Some(outcome.clone()),
            _ => None,
        };
        let build_request = |slot| Request::ReadState { process, slot, query: Some(payload) };
        // Most calls of a burst only wait, so the state of the request stays out of theirs.
        let send_request = |timeout| {
            let requester = self.with_timeout(timeout);
            Box::pin(async move {
                requester.read_at_slot(process, slot, build_request, get_outcome).await
            })
        };
        let key = (process, slot, payload_hash);
        let timeout = self.timeout.saturating_sub(called_at.elapsed());
        let answer = self.shared.queries.share_request(key, timeout, send_request).await;
        answer.map_err(|error| match error {
            ClientError::Timeout { cause, .. } => {
                ClientError::Timeout { timeout: self.timeout, cause }
            }
            error => error,
        })
    }

    /// Returns what a message from `sender` would do now or, with `slot`, directly after that slot
    /// and at its time. It leaves no trace.
    pub async fn dry_run(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
        sender: PublicKey,
        payload: impl Into<Bytes>,
    ) -> Result<Answer<DryRun, DryRunAnswer>> {
        let min_timestamp = self.select_dry_run_time(slot).await?;
        self.dry_run_at(process, slot, min_timestamp, sender, payload).await
    }

    /// Returns the `min_timestamp` of [`Self::dry_run`]: the network's time, or 0 with a `slot`.
    pub async fn select_dry_run_time(&self, slot: Option<Slot>) -> Result<Timestamp> {
        if slot.is_some() {
            return Ok(0);
        }
        // A new registry comes with a check of this machine's clock.
        self.get_recent_registry().await;
        self.fetch_network_time().await
    }

    /// Like [`Self::dry_run`], at `min_timestamp` or at the timestamp of the slot if that is later.
    pub async fn dry_run_at(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
        min_timestamp: Timestamp,
        sender: PublicKey,
        payload: impl Into<Bytes>,
    ) -> Result<Answer<DryRun, DryRunAnswer>> {
        let (payload, payload_hash) = check_payload(payload.into())?;
        let get_effects = |answer: &DryRunAnswer| {
            let is_expected = (answer.min_timestamp, answer.sender, answer.payload)
                == (min_timestamp, sender, payload_hash);
            is_expected.then(|| DryRun {
                timestamp: answer.timestamp,
                outcome: answer.outcome.clone(),
                outbox: answer.outbox.clone(),
                timers: answer.timers.clone(),
                events: answer.events.clone(),
            })
        };
        self.read_at_slot(
            process,
            slot,
            |slot| Request::DryRun { process, slot, min_timestamp, sender, payload },
            get_effects,
        )
        .await
    }

    /// Returns `slot`, by default the last certified one, and refuses a slot beyond the head.
    pub async fn pin_slot(&self, process: ProcessId, slot: Option<Slot>) -> Result<Slot> {
        Ok(self.pin_head(process, slot).await?.0)
    }

    /// Like [`Self::pin_slot`], and also returns a head at that slot or later.
    async fn pin_head(&self, process: ProcessId, slot: Option<Slot>) -> Result<(Slot, Head)> {
        if slot == Some(0) {
            return Err(ClientError::Rejected(Error::Malformed("slots start at 1".to_owned())));
        }
        let head = self.get_head_from(process, slot.unwrap_or(1)).await?;
        Ok((slot.unwrap_or(head.slot), head))
    }

    /// Pins `slot`, and returns the committee's answer if it is about the log that storage holds.
    /// The two differ only beyond the fault assumptions, such as after a rollback of every replica.
    async fn read_at_slot<T: PartialEq, S: ReadStatement>(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
        build_request: impl FnOnce(Slot) -> Request,
        get_value: impl Fn(&S) -> Option<T>,
    ) -> Result<Answer<T, S>> {
        let (slot, head) = self.pin_head(process, slot).await?;
        let read_log_hash = async {
            if slot == head.slot {
                return Ok(head.log_hash);
            }
            let page = self.read_log(process, slot..=slot, false).await?;
            let log_hash = page.entries.first().map(HashedEntry::log_hash);
            log_hash
                .ok_or_else(|| ClientError::NotFound(format!("slot {slot} of process {process}")))
        };
        let request_answer = self.request_committee(process, slot, build_request(slot), get_value);
        let (answer, log_hash) = tokio::try_join!(request_answer, read_log_hash)?;
        if answer.log_hash != log_hash {
            return Err(ClientError::InvalidAnswer(Error::InvalidProof(format!(
                "the committee signed log hash {} for slot {slot}, but storage has {log_hash}",
                answer.log_hash
            ))));
        }
        Ok(answer)
    }

    /// Asks threshold members, and further ones when a member is slow, fails or disagrees.
    /// `get_value` returns `None` for a statement that answers another request.
    async fn request_committee<T: PartialEq, S: ReadStatement>(
        &self,
        process: ProcessId,
        slot: Slot,
        request: Request,
        get_value: impl Fn(&S) -> Option<T>,
    ) -> Result<Answer<T, S>> {
        let (initial, shard) = (self.get_recent_registry().await, process.shard());
        // A process's reads prefer the same members, so that only those replay it.
        let list_members = || {
            self.refresh_old_registry();
            self.peers().order_nodes(self.registry().get_committee(shard), process.0[23].into())
        };
        let mut failover = Failover::new(
            self,
            initial.get_lane(shard),
            request.clone(),
            initial.get_threshold(shard),
            list_members,
        );
        let (mut replies, mut refusals) =
            (Vec::<Reply<T, S>>::new(), Vec::<(NodeId, Error)>::new());
        loop {
            let (member, response) = failover.receive_response().await?;
            let registry = self.registry();
            let error = match response.map(|response| {
                verify_reply(&registry, member, (process, slot), response, &get_value)
            }) {
                Ok(Ok(reply)) => {
                    failover.record_success(member);
                    let conflicting = replies.iter().find(|earlier| !is_match(earlier, &reply));
                    let has_conflict = conflicting.is_some();
                    if let Some(conflict) = conflicting
                        .and_then(|earlier| S::build_conflict(&earlier.0, &reply.0, &request))
                    {
                        self.report_conflict(conflict);
                    }
                    let has_signed = |unit| {
                        unit == member
                            || replies
                                .iter()
                                .any(|other| other.0.signer == unit && is_match(other, &reply))
                    };
                    if let Some(signers) =
                        find_quorum(&registry, shard, initial.version(), has_signed)
                    {
                        return Ok(build_answer(replies, reply, &signers));
                    }
                    replies.push(reply);
                    if !has_conflict {
                        continue;
                    }
                    Error::InvalidProof("committee members signed different answers".to_owned())
                }
                Err(error) if is_refusal(&error) => {
                    refusals.retain(|(unit, _)| *unit != member);
                    refusals.push((member, error.clone()));
                    if find_quorum(&registry, shard, initial.version(), |unit| {
                        refusals.contains(&(unit, error.clone()))
                    })
                    .is_some()
                    {
                        return Err(ClientError::Rejected(error));
                    }
                    error
                }
                Ok(Err(error)) | Err(error) => error,
            };
            failover.record_failure(member, error);
        }
    }
}

fn check_payload(payload: Bytes) -> Result<(Bytes, Hash)> {
    check_limit("payload size in bytes", payload.len(), MAX_PAYLOAD_BYTES)
        .map_err(ClientError::Rejected)?;
    let hash = hash_object(&payload);
    Ok((payload, hash))
}

/// Whether `error` blames the request. The slot is certified, so a unit that lacks it only lags.
fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::Malformed(_) | Error::LimitExceeded { .. })
}

fn verify_reply<T, S: ReadStatement>(
    registry: &Registry,
    member: NodeId,
    expected: (ProcessId, Slot),
    response: Response,
    get_value: impl Fn(&S) -> Option<T>,
) -> Result<Reply<T, S>, Error> {
    let signed = S::from_response(response)?;
    ensure!(
        signed.signer == member,
        InvalidProof,
        "answer is signed by node {}, expected {member}",
        signed.signer
    );
    let (process, slot, _) = signed.statement.get_position();
    let value = get_value(&signed.statement).filter(|_| (process, slot) == expected);
    let value =
        value.ok_or_else(|| Error::InvalidProof("answer is for another request".to_owned()))?;
    signed.verify(registry)?;
    Ok((signed, value))
}

fn is_match<T: PartialEq, S: ReadStatement>(left: &Reply<T, S>, right: &Reply<T, S>) -> bool {
    left.0.statement.get_position() == right.0.statement.get_position() && left.1 == right.1
}

fn build_answer<T, S: ReadStatement>(
    earlier: Vec<Reply<T, S>>,
    (last, value): Reply<T, S>,
    signers: &[NodeId],
) -> Answer<T, S> {
    let (_, slot, log_hash) = last.statement.get_position();
    let statements = earlier.into_iter().map(|(signed, _)| signed).chain([last]);
    Answer {
        slot,
        log_hash,
        value,
        statements: statements.filter(|signed| signers.contains(&signed.signer)).collect(),
    }
}
