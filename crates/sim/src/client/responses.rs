//! What a client does with the packets that it receives.

use veract_packets::{LaneStatus, Packet, Request, Response};
use veract_protocol::{
    Assignment, Attested, ExecutionResult, LaneId, NodeId, Registry, Signed, StateAnswer,
    StateValue,
};
use veract_state_machine::{Address, Peer};
use veract_verifier::{ComputeStatement, Cosigned, Refutation};

use crate::{QUERY, World};

impl World {
    pub(crate) fn handle_client_packet(&mut self, from: Address, packet: Packet) {
        let Peer::Node(sender) = from.peer else { return };
        match packet {
            Packet::Assigned(assignment) => self.handle_assignment(sender, &assignment),
            Packet::Results(results) => self.handle_results(&results),
            Packet::Response { response, .. } => match *response {
                Ok(Response::Assignment(assignment)) => self.handle_assignment(sender, &assignment),
                Ok(Response::Results(results)) => self.handle_results(&results),
                Ok(Response::Report(report)) => self.handle_report(*report),
                Ok(Response::State(answer)) => self.handle_state(answer),
                Ok(Response::Log(_) | Response::Processes(_)) => self.add_count("sim_log_reads", 1),
                Ok(Response::UnrepairedSlots(slots)) => {
                    self.client.unrepaired_slots.insert(sender, slots);
                }
                Ok(Response::FeedPage(_)) => self.add_count("sim_feed_pages", 1),
                Ok(Response::Answers(answers)) => {
                    self.add_count("sim_batched_queries", answers.iter().flatten().count() as u64)
                }
                Ok(Response::Status(status)) => self.handle_status(sender, from.lane, status),
                _ => {}
            },
            _ => {}
        }
    }

    /// Only a replica that stores `lane` opaque knows no holders. The client then asks the leader that it names.
    fn handle_status(&mut self, sender: NodeId, lane: LaneId, status: LaneStatus) {
        if lane != LaneId::CONTROL && status.holders.is_empty() {
            let registry = self.oracle.registry();
            // A validator's lane is also opaque while it rebuilds its state after damage. A start does
            // that without a count if it finds no snapshot above the deleted blocks.
            let may_lack_snapshot = self.nodes[&sender].damaged_at.is_some()
                && self.get_deleted_height(sender, lane) > 0;
            assert!(
                self.rebuilt_nodes.contains(&sender)
                    || may_lack_snapshot
                    || registry.parameters().has_cuts()
                        && !registry.has_shared_validators()
                        && status.leader != Some(sender),
                "progress: node {sender} must validate lane {lane}, but reports no holders: {status:?}"
            );
            status
                .leader
                .into_iter()
                .for_each(|node| self.send_request(node, lane, Request::GetStatus));
        } else if self.client.statuses.get(&lane).is_none_or(|known| known.height <= status.height)
        {
            self.client.statuses.insert(lane, status);
        }
    }

    fn handle_assignment(&mut self, sender: NodeId, assignment: &Assignment) {
        if let Err(error) =
            self.oracle.verify_in_any_history(|registry| assignment.verify(registry))
        {
            assert!(
                self.nodes[&sender].is_dishonest(),
                "P1: honest node {sender} sent an invalid assignment: {error}"
            );
            if self.should_accuse(sender) {
                let refutation =
                    self.oracle.run_verifier(|verifier| verifier.refute_slice(&assignment.slice));
                self.submit_refutation(sender, refutation);
            }
            return;
        }
        self.oracle
            .check_assignment(assignment)
            .unwrap_or_else(|violation| panic!("{violation}; a client accepted it"));
        // A real client refuses an assignment of an earlier history, and asks again.
        if self.precedes_recovery(|registry| assignment.verify(registry).is_ok()) {
            return;
        }
        for entry in assignment.entries() {
            if self.client.submissions.remove(&entry.message_id()).is_some() {
                self.client.assignments.insert(entry.message_id(), entry.slot);
            }
        }
    }

    fn handle_results(&mut self, results: &Attested<ExecutionResult>) {
        if self.should_accuse(results.signer)
            && !self.precedes_recovery(|registry| results.verify(registry).is_ok())
            && let Some(result) =
                Cosigned::from_batch(results, |result| self.oracle.check_result(result).is_err())
        {
            self.refute_statement(results.signer, ComputeStatement::Result(result));
        }
    }

    fn handle_state(&mut self, answer: Signed<StateAnswer>) {
        let Signed { statement, signer, .. } = &answer;
        self.add_count("sim_state_reads", 1);
        self.client.required_reads.remove(&(*signer, statement.process, statement.slot));
        // The signer may not have known of any revocation.
        if self.should_accuse(*signer)
            && !self.precedes_recovery(|registry| answer.verify(registry).is_ok())
            && self.oracle.check_state(statement, 0).is_err()
        {
            let query = if let StateValue::Root(_) = statement.value { &[] } else { QUERY };
            self.refute_statement(*signer, ComputeStatement::State { query: query.into(), answer });
        }
    }

    fn should_accuse(&self, node: NodeId) -> bool {
        self.client.submits_fraud_proofs
            && !self.client.accused.contains(&node)
            && !self.oracle.is_recovering()
    }

    /// Whether a statement may be of an earlier history, and so convicts nobody.
    fn precedes_recovery(&self, is_valid: impl Fn(&Registry) -> bool) -> bool {
        self.oracle.registry().recovery_epoch() > 0 && !is_valid(self.oracle.registry())
    }

    fn refute_statement(&mut self, signer: NodeId, statement: ComputeStatement) {
        let refutation = self.oracle.run_verifier(|verifier| verifier.refute_statement(statement));
        self.submit_refutation(signer, refutation);
    }

    fn submit_refutation(
        &mut self,
        byzantine_node: NodeId,
        refutation: veract_verifier::Result<Refutation>,
    ) {
        let Refutation { verdict, file } = refutation.unwrap_or_else(|error| {
            panic!("fraud: no proof against node {byzantine_node}: {error}")
        });
        assert!(
            verdict.culprits == [byzantine_node],
            "fraud: the proof against node {byzantine_node} gives {verdict:?}"
        );
        self.client.accused.insert(byzantine_node);
        self.client.queue_control_request(Request::SubmitFraudProof(file.into()));
    }
}
