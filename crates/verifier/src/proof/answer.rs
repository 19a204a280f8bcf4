//! The answer to a query, as its committee signed it. Nothing is replayed.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use veract_protocol::{
    self as protocol, Bytes, Hash, NodeId, Outcome, ProcessId, RegistryVersion, Signed, Slot,
    StateAnswer, StateValue, Timestamp, ensure, hash_object, limits::deserialize_list,
};

use super::start::{MAX_ANSWER_COUNT, verify_quorum};
use super::{Context, Segment, are_all_convicted};
use crate::{
    Error, LogDetail, Result, Verifier,
    error::{build_inconclusive, build_invalid_proof},
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueryAnswer {
    pub query: Bytes,
    /// One at which the signers were in the committee.
    pub registry_version: RegistryVersion,
    /// In ascending signer order.
    #[borsh(deserialize_with = "deserialize_list::<MAX_ANSWER_COUNT, _>")]
    pub answers: Vec<Signed<StateAnswer>>,
    /// The entry of the answers' slot, and the records of checkpoints that follow a revocation.
    pub segment: Segment,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AnswerVerdict {
    pub process: ProcessId,
    pub slot: Slot,
    pub log_hash: Hash,
    /// That of the slot.
    pub timestamp: Timestamp,
    pub signers: Vec<NodeId>,
    #[serde(skip)]
    pub query: Bytes,
    #[serde(skip)]
    pub outcome: Outcome,
}

impl QueryAnswer {
    pub(super) fn verify(&self, context: Context) -> Result<AnswerVerdict> {
        let Some(&StateAnswer {
            process,
            slot,
            log_hash,
            value: StateValue::Query { query, ref outcome },
            ..
        }) = self.answers.first().map(|answer| &answer.statement)
        else {
            return Err(build_invalid_proof("the file has no signed answer to a query"));
        };
        ensure!(query == hash_object(&self.query), InvalidProof, "the answer is for another query");
        let signers =
            verify_quorum(context.registry, self.registry_version, &self.answers, "answer")?;
        let entries = self.segment.log.clone().verify(context.registry, process, slot, false)?;
        let [entry] = &entries[..] else {
            return Err(build_invalid_proof(format!(
                "the file lacks exactly the entry of slot {slot}"
            )));
        };
        for Signed { statement, .. } in &self.answers {
            ensure!(
                statement.log_hash == entry.log_hash(),
                InvalidProof,
                "the answer is about another log than the certified slot {slot}"
            );
            if let Some(parent) = statement.parent {
                self.segment.check_unrevoked(context, process, parent, None)?;
            }
        }
        if are_all_convicted(context.known_registry, &signers) {
            return Err(build_inconclusive(
                "every signer of the answer is convicted; repeat the query".to_owned(),
            ));
        }
        let (timestamp, query, outcome) = (entry.timestamp, self.query.clone(), outcome.clone());
        Ok(AnswerVerdict { process, slot, log_hash, timestamp, signers, query, outcome })
    }
}

impl Verifier<'_> {
    /// Returns the proof that a committee has given `answers`, which are not empty, to `query`.
    pub fn export_answer(
        &self,
        query: Bytes,
        mut answers: Vec<Signed<StateAnswer>>,
    ) -> Result<QueryAnswer> {
        answers.sort_by_key(|answer| answer.signer);
        let (registry, StateAnswer { process, slot, .. }) =
            (self.refresh_registry()?, &answers[0].statement);
        let committee = (registry.get_committees(process.shard()).iter())
            .rfind(|committee| {
                answers.iter().all(|answer| committee.members.contains(&answer.signer))
            })
            .ok_or_else(|| {
                Error::Source(protocol::Error::Unavailable(
                    "the signers are in no known committee".into(),
                ))
            })?;
        let parents = answers.iter().filter_map(|answer| answer.statement.parent);
        let records =
            parents.filter_map(|parent| self.prove_unrevoked(*process, parent).transpose());
        let segment = Segment {
            objects: records.collect::<Result<_>>()?,
            log: self
                .source
                .read_log(*process, *slot, *slot, LogDetail::Entries)
                .map_err(Error::Source)?,
        };
        let answer = QueryAnswer { query, registry_version: committee.version, answers, segment };
        self.with_proof_context(|context| answer.verify(context))?;
        Ok(answer)
    }
}
