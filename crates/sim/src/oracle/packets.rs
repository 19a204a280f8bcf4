//! Compares what nodes send with the true history. A node that passes has signed nothing that a
//! fraud proof could use.

use veract_packets::{Packet, Request, Response};
use veract_protocol::{
    Assignment, Attestable, Attested, Checkpoint, DryRunAnswer, ExecutionResult, Feed, FeedBlock,
    Hash, HashedBlock, HashedEntry, Height, LaneId, LogPage, NodeId, ProcessId, Proposal,
    RegistryVersion, Slot, StateAnswer, StateValue,
};
use veract_vm::Process;

use super::Oracle;
use crate::QUERY;

/// An error names the promise and describes the violation.
pub(super) type Verdict = Result<(), String>;

macro_rules! require {
    ($condition:expr, $($text:tt)+) => {
        if $condition { Ok(()) } else { Err(format!($($text)+)) }
    };
}

pub(super) use require;

impl Oracle {
    /// Checks a packet from the machine of `sender` for `lane`, which has registry `version`.
    pub(crate) fn check_packet(
        &mut self,
        sender: NodeId,
        lane: LaneId,
        version: RegistryVersion,
        packet: &Packet,
    ) -> Verdict {
        match packet {
            Packet::Results(results) if results.signer != sender => {
                if self.is_injected(results) {
                    Ok(())
                } else {
                    self.check_relayed(results)
                }
            }
            Packet::Deliver(messages) if messages.signer != sender => self.check_relayed(messages),
            Packet::Repair { messages, .. } => self.check_relayed(messages),
            Packet::Propose(proposal) => self.check_proposal(proposal),
            Packet::Assigned(assignment) => self.check_assignment(assignment),
            Packet::Feed(feed) => self.check_feed(lane, feed),
            Packet::Results(results) => self.check_results(results),
            Packet::Deliver(messages) => {
                self.check_message_origins(messages).and_then(|()| self.check_deliveries(messages))
            }
            Packet::Request { request, .. } => match &**request {
                Request::SubmitRepairs(messages) => self
                    .check_message_origins(messages)
                    .and_then(|()| self.check_deliveries(messages)),
                Request::SubmitCheckpoint(signed) => {
                    self.check_checkpoint(&signed.statement, version)
                }
                _ => Ok(()),
            },
            Packet::Response { response, .. } => response
                .iter()
                .try_for_each(|response| self.check_response(lane, version, response)),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_assignment(&self, assignment: &Assignment) -> Verdict {
        assignment.entries().try_for_each(|entry| {
            self.check_log_hash("P1", entry.process(), entry.slot, entry.log_hash())
        })
    }

    fn check_results(&self, results: &Attested<ExecutionResult>) -> Verdict {
        self.check_result_origins(results)?;
        results.batch.values().try_for_each(|result| self.check_result(result))
    }

    pub(crate) fn check_result(&self, result: &ExecutionResult) -> Verdict {
        let record =
            self.processes.get(&result.process).and_then(|history| history.get_slot(result.slot));
        let expected = record.map(|record| &record.result);
        require!(expected == Some(result), "P3: result is {result:?}, expected {expected:?}")
    }

    /// Checks the `answer` of a unit that has registry `version`.
    pub(crate) fn check_state(&self, answer: &StateAnswer, version: RegistryVersion) -> Verdict {
        self.check_log_hash("P3", answer.process, answer.slot, answer.log_hash)?;
        let history = &self.processes[&answer.process];
        self.compare_state(answer, |slot| history.replay_state(&self.vm, slot)).or_else(
            |violation| {
                let origin = self.find_forged_origin(answer, version).ok_or(violation)?;
                self.compare_state(answer, |slot| history.replay_from(&self.vm, origin, slot))
            },
        )
    }

    fn check_answer(&self, answer: &StateAnswer, version: RegistryVersion) -> Verdict {
        self.check_state(answer, version)?;
        self.check_parent(answer)
    }

    fn compare_state(
        &self,
        answer: &StateAnswer,
        replay_state: impl Fn(Slot) -> Process,
    ) -> Verdict {
        let state = replay_state(answer.slot);
        let is_value_true = match &answer.value {
            StateValue::Root(root) => *root == state.get_state_root(),
            StateValue::Code(code) => *code == state.describe_code(),
            StateValue::Query { outcome, .. } => {
                self.vm.query(&state, QUERY).is_ok_and(|expected| expected == *outcome)
            }
        };
        let is_parent_true = answer.parent.is_none_or(|parent| {
            parent.slot <= answer.slot
                && replay_state(parent.slot).get_state_root() == parent.state_root
        });
        require!(is_value_true && is_parent_true, "P3: replay contradicts {answer:?}")
    }

    pub(super) fn check_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        version: RegistryVersion,
    ) -> Verdict {
        let Checkpoint { process, slot, log_hash, state_root, parent } = *checkpoint;
        let value = StateValue::Root(state_root);
        self.check_state(&StateAnswer { process, slot, log_hash, parent, value }, version)
    }

    /// Requires that `slot` of `process` is certified with `log_hash`.
    pub(crate) fn check_log_hash(
        &self,
        promise: &str,
        process: ProcessId,
        slot: Slot,
        log_hash: Hash,
    ) -> Verdict {
        let expected = self.get_entry(process, slot).map(HashedEntry::log_hash);
        require!(
            expected == Some(log_hash),
            "{promise}: slot {slot} of process {process} has log hash {log_hash}, expected {expected:?}"
        )
    }

    /// A relayed attestation was checked when its signer sent it. A valid signature shows that it
    /// is that statement, and that the relay has not altered it.
    fn check_relayed<T: Attestable>(&self, attested: &Attested<T>) -> Verdict {
        let verification =
            self.verify_in_any_history(|registry| attested.verify(registry)).map(drop);
        verification.map_err(|error| format!("P5: a relayed attestation is altered: {error}"))
    }

    /// Whether `relayed` is a part of an injected batch.
    fn is_injected(&self, relayed: &Attested<ExecutionResult>) -> bool {
        self.injected_results.iter().any(
            |Attested { signer, signature, premise, batch, .. }| {
                (*signer, *signature, *premise)
                    == (relayed.signer, relayed.signature, relayed.premise)
                    && batch.leaf_count == relayed.batch.leaf_count
                    && relayed.batch.items.iter().all(|item| batch.items.contains(item))
            },
        )
    }

    fn check_response(
        &self,
        lane: LaneId,
        version: RegistryVersion,
        response: &Response,
    ) -> Verdict {
        match response {
            Response::Assignment(assignment) => self.check_assignment(assignment),
            Response::Feed(Some(feed)) => self.check_feed(lane, feed),
            Response::Log(page) => self.check_page(page),
            Response::Entries(ranges) => ranges.iter().flatten().try_for_each(|entry| {
                let entry = HashedEntry::new(entry.clone());
                self.check_log_hash("P2", entry.process(), entry.slot, entry.log_hash())
            }),
            Response::Processes(heads) => heads.iter().try_for_each(|(process, head)| {
                self.check_log_hash("P5", *process, head.slot, head.log_hash)
            }),
            Response::State(signed) => self.check_answer(&signed.statement, version),
            Response::Answers(answers) => answers
                .iter()
                .flatten()
                .try_for_each(|signed| self.check_answer(&signed.statement, version)),
            Response::FeedPage(page) => self.check_feed_page(page),
            Response::DryRun(signed) => {
                let DryRunAnswer { process, slot, log_hash, .. } = signed.statement;
                self.check_log_hash("P3", process, slot, log_hash)
            }
            Response::Results(results) => self.check_results(results),
            _ => Ok(()),
        }
    }

    /// Applies the scheduler fraud rules to every proposal, certified or not.
    fn check_proposal(&mut self, proposal: &Proposal) -> Verdict {
        self.check_link(proposal)?;
        let header = proposal.header;
        let grant =
            self.grants.get(&header.grant).filter(|grant| grant.scheduler == header.scheduler);
        let grant = grant.ok_or_else(|| format!("fraud: {header:?} has no certified grant"))?;
        for entry in &proposal.entries {
            let binding = self.signed_bindings.entry((header.grant, entry.process(), entry.slot));
            require!(
                *binding.or_insert(entry.log_hash()) == entry.log_hash(),
                "fraud: equivocation on {entry:?}"
            )?;
            let certified = self
                .processes
                .get(&entry.process())
                .and_then(|history| history.get_slot(entry.slot));
            require!(
                certified.is_none_or(|record| record.height > grant.epoch),
                "fraud: rebinding by {entry:?}"
            )?;
        }
        Ok(())
    }

    fn check_feed(&self, lane: LaneId, feed: &Feed) -> Verdict {
        (feed.first_height()..).zip(&feed.blocks).try_for_each(|(height, block)| {
            let expected = self
                .get_block(lane, height)
                .map(|certified| FeedBlock::new(certified, &feed.shards));
            require!(
                expected.as_ref() == Some(block),
                "P5: feed differs from block {height} of lane {lane}"
            )
        })
    }

    fn check_page(&self, page: &LogPage) -> Verdict {
        let Some(first) = page.entries.first() else { return Ok(()) };
        let process = first.process();
        require!(
            page.last_slot <= self.get_last_slot(process),
            "P2: last_slot {} of process {process} is not certified",
            page.last_slot
        )?;
        let entries = self.verify_in_any_history(|registry| {
            page.clone().verify(registry, process, first.slot, !page.provenance.is_empty())
        });
        let entries = entries
            .map_err(|error| format!("P2: a page of process {process} is invalid: {error}"))?;
        (first.slot..).zip(entries).try_for_each(|(slot, entry)| {
            self.check_log_hash("P2", process, slot, entry.log_hash())
        })
    }

    pub(super) fn get_block(&self, lane: LaneId, height: Height) -> Option<&HashedBlock> {
        Some(self.lanes.get(&lane)?.blocks.get(height.checked_sub(1)? as usize)?)
    }
}
