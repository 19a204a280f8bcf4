//! A lane whose blocks are a Raft log: the control lane, and every lane under a `replication_factor`.

use std::sync::Arc;

use parking_lot::Mutex;
use veract_log_store::LaneOutline;
use veract_protocol::{
    HashedBlock, Height, LaneId, NodeId, Registry, Result, SECOND, Timestamp, ensure,
    get_term_epoch,
};
use veract_replication::{Admission, Application, OtherRoles, Prepared, Replica};
use veract_state_machine::{Address, Instant, MachineStatus, Peer};

use super::{job::StorageJob, maintenance::Maintenance};
use crate::{
    Completion, Context, Input,
    clock::TICK_INTERVAL,
    commits::notify_waiting_machines,
    conviction_checker::ConvictionChecker,
    lane::Lane,
    outage_timer::OutageTimer,
    registry_fetcher::RegistryFetcher,
    shared_lane::{ReplicaState, SharedNode},
};

/// Under a `replication_factor`, the control lane gets a block after this much block time without one.
const MAX_CONTROL_BLOCK_AGE: Timestamp = 10 * SECOND;
/// The same while block time is ahead of the clocks. A restart then resumes this long after the last block,
/// so that no busy data lane gains on the control lane.
const MAX_CONTROL_BLOCK_AGE_WHILE_AHEAD: Timestamp = SECOND / 2;

impl Application for Lane {
    fn apply_block(&mut self, block: &Arc<HashedBlock>) -> Result<Admission> {
        self.shared.state_machine.write().apply_block(block).map(|()| Admission::Applied)
    }

    fn revert_after(&mut self, height: Height) {
        self.shared.state_machine.write().revert_after(height);
    }

    fn install_outline(
        &mut self,
        registry: &Registry,
        _: LaneId,
        outline: LaneOutline,
    ) -> Result<()> {
        self.shared.state_machine.write().install_outline(registry, self.shared.node_id, outline)
    }

    fn needs_snapshot(&self, _: LaneId) -> bool {
        self.shared.state_machine.read().needs_snapshot()
    }
}

pub struct RaftLaneMachine {
    node: Arc<SharedNode>,
    replica: Replica,
    replica_state: Arc<Mutex<ReplicaState>>,
    lane: Lane,
    registry_fetcher: RegistryFetcher,
    conviction_checker: ConvictionChecker,
    maintenance: Maintenance,
    outage: OutageTimer,
    next_service_check: Instant,
}

impl RaftLaneMachine {
    /// Replays the lane. Blocking.
    pub fn open(node: Arc<SharedNode>, registry: &Registry, id: LaneId, seed: u64) -> Result<Self> {
        let replica_state = Arc::default();
        let shared = node.open_lane(registry, id, Arc::clone(&replica_state))?;
        // A recovery continues in the replica sets of `registry`, so it must be able to keep its records.
        ensure!(
            !node.disk_origin.has_data_loss_override()
                || registry.is_compatible_with(shared.state_machine.read().registry_log.registry()),
            Inadmissible,
            "the backup and a network.registry of this node are of different histories; to go on \
             with the backup's, rename that file beside the genesis file and beside the node's key, \
             which gives up its later removals, convictions and revocations"
        );
        let mut replica = node.open_replica(registry, id, seed);
        if id != LaneId::CONTROL {
            // The answer to a poll may precede the first flush, and reports the started epoch.
            node.roles.exchange_data_epochs(&mut replica);
        } else if !registry.parameters().has_cuts() {
            replica.set_max_unrecorded_time(MAX_CONTROL_BLOCK_AGE_WHILE_AHEAD);
        }
        Ok(Self {
            replica,
            replica_state,
            registry_fetcher: RegistryFetcher::new(node.identity.node_id),
            conviction_checker: ConvictionChecker::default(),
            maintenance: Maintenance::new(node.store.clone(), id == LaneId::CONTROL),
            outage: OutageTimer::default(),
            next_service_check: 0,
            lane: Lane::new(node.clone(), shared, false),
            node,
        })
    }

    fn is_control_lane(&self) -> bool {
        self.lane.shared.id == LaneId::CONTROL
    }

    fn is_current(&self) -> bool {
        self.lane.shared.state_machine.read().is_current()
    }

    fn handle_replication(&mut self, context: &mut Context, node: NodeId, message: Prepared) {
        let message = match self.is_control_lane() {
            true => {
                let registry_log = self.lane.shared.state_machine.read().registry_log.clone();
                self.conviction_checker.filter_message(context, registry_log, node, message)
            }
            false => Some(message),
        };
        if let Some(message) = message {
            self.replica.handle_message(context, &mut self.lane, node, message);
        }
    }

    /// Retries the replay of a repaired log, and fetches the registry while the log cannot supply it.
    fn poll_lane(&mut self, context: &mut Context) {
        if self.lane.shared.has_damaged_rows() {
            tracing::warn!(lane = %self.lane.shared.id, "rebuilding the admission state after damage");
            context.count("storage_states_rebuilt", 1);
            self.lane.end_leader(context);
            let mut state_machine = self.lane.shared.state_machine.write();
            if let Err(error) = state_machine.reopen(&context.registry, self.lane.node_id(), false)
            {
                context.halt(error);
            }
        }
        if !self.is_current() && self.lane.shared.state_machine.write().replay_log().is_ok() {
            context.count("storage_replays_after_repair", 1);
        }
        notify_waiting_machines(context, &self.lane.shared, &[]);
        let is_following = self.replica.is_ready()
            && self.replica.get_leader().is_some()
            && !self.replica.is_stalled()
            && self.is_current();
        if self.is_control_lane() && !is_following {
            self.registry_fetcher.request_update(context);
        }
    }

    /// Passes the replica's state on to the lane, which starts or ends its leader's duties and acts
    /// on newly certified blocks.
    fn follow_replica(&mut self, context: &mut Context) {
        let (replica, shared) = (&self.replica, self.lane.shared.clone());
        *self.replica_state.lock() = ReplicaState::new(context, replica);
        shared.log.set_committed_height(replica.get_committed_height());
        if let Some(certificate) = replica.get_certificate()
            && certificate.vote.height != shared.get_certified_height()
            && shared.set_certificate(certificate.clone().into())
        {
            notify_waiting_machines(context, &shared, &[]);
        }
        shared.view.lock().leader_hint = replica.get_leader();
        let mut state_machine = shared.state_machine.upgradable_read();
        self.lane.follow_election(context, &state_machine, replica.get_leading_term());
        self.lane.announce_commits(context, &mut state_machine);
    }

    /// Records the registry once the control lane is past its gate, and has committed all that it holds.
    fn record_gate_registry(&self) {
        if self.node.gate_registry.get().is_some() || !self.replica.is_ready() {
            return;
        }
        let state_machine = self.lane.shared.state_machine.read();
        let registry = state_machine.registry_log.registry();
        // The records that a recovery keeps precede its own.
        if state_machine.committed().height == self.lane.shared.log.get_last_height()
            && get_term_epoch(self.replica.get_term()) == registry.recovery_epoch()
        {
            self.node.gate_registry.get_or_init(|| registry.clone());
        }
    }

    /// Hands the lane to the next replica if its workers may be unable to reach this one.
    fn check_service(&mut self, context: &mut Context) {
        if context.now < self.next_service_check {
            return;
        }
        self.next_service_check = context.now + TICK_INTERVAL;
        let is_served =
            self.lane.count_unserved_shards(context, &self.lane.shared.state_machine.read()) == 0;
        if let Some(duration) = self.outage.check_service(context.now, is_served) {
            context.count("storage_unserved_lane_moves", 1);
            self.replica.resign_leadership(duration);
        }
        let is_excluded = self.replica.is_excluded(self.lane.node_id());
        self.replica.set_other_roles(OtherRoles { is_excluded, ..OtherRoles::default() });
    }

    /// Keeps the control lane's time durable. Clients take their expiry times from it, and after a
    /// restart with corrected clocks, each log resumes from the time of a stored block.
    fn require_recent_control_block(&self, context: &Context) {
        if !context.registry.parameters().has_cuts() && self.replica.get_leading_term().is_some() {
            let time = self.replica.get_block_time(context);
            let max_age = match self.replica.is_block_time_ahead() {
                true => MAX_CONTROL_BLOCK_AGE_WHILE_AHEAD,
                false => MAX_CONTROL_BLOCK_AGE,
            };
            self.lane.shared.view.lock().required_block_time = time.saturating_sub(max_age);
        }
    }

    fn run_leader(&mut self, context: &mut Context) {
        let shared = self.lane.shared.clone();
        let mut state_machine = shared.state_machine.upgradable_read();
        if state_machine.restored_epoch != self.replica.get_restored_epoch() {
            state_machine.with_upgraded(|state_machine| {
                state_machine.restored_epoch = self.replica.get_restored_epoch()
            });
        }
        self.lane.run_leader(context, &state_machine);
        while self.lane.has_queued_records(&state_machine)
            && let Some(block) = self.replica.begin_block(context)
            && let Some(block) = self.lane.build_block(context, &mut state_machine, block)
        {
            self.replica.propose(block);
        }
        self.lane.announce_status(context, &state_machine);
    }
}

impl StorageJob for RaftLaneMachine {
    fn handle_input(&mut self, context: &mut Context, from: Address, input: Input) {
        match input {
            Input::Replication(node, message) => self.handle_replication(context, node, message),
            Input::Lane(input) => {
                let shared = self.lane.shared.clone();
                self.lane.handle_input(context, &shared.state_machine.read(), from, input)
            }
            Input::Registry(Some(registry)) => context.publish_registry(registry),
            Input::AcceptDataLoss => self.replica.accept_data_loss(),
            _ => {}
        }
    }

    fn handle_completion(&mut self, context: &mut Context, completion: Completion) {
        match completion {
            Completion::Replication(completion) => {
                self.replica.handle_completion(context, &mut self.lane, completion)
            }
            Completion::Append(caller, append) => self.lane.queue_append(context, caller, *append),
            Completion::ConvictionChecked(conviction, result) => {
                if let Some((node, message)) =
                    self.conviction_checker.finish_check(conviction, result)
                {
                    self.handle_replication(context, node, message);
                }
            }
            Completion::Maintenance(result) => self.maintenance.finish_task(context, result),
            _ => {}
        }
    }

    fn handle_disconnect(&mut self, context: &mut Context, peer: Peer) {
        if let Peer::Node(node) = peer {
            self.lane.handle_disconnect(node);
            self.replica.handle_disconnect(context, &mut self.lane, node);
        }
    }

    fn flush(&mut self, context: &mut Context) {
        if self.maintenance.poll_store(context) {
            self.poll_lane(context);
        }
        self.follow_replica(context);
        if self.is_control_lane() {
            self.record_gate_registry();
            self.node.roles.exchange_for_control(&mut self.replica);
            self.node.roles.exchange_control_epochs(context, &mut self.replica);
            self.require_recent_control_block(context);
            if let Some(leader) = self.lane.leader_mut() {
                leader.inherit_silences(context, &self.replica);
            }
        } else {
            if self.node.has_joined_after_gate(&context.registry, self.lane.shared.id) {
                self.replica.end_disk_origin();
            }
            self.node.roles.exchange_data_epochs(&mut self.replica);
            self.node.roles.apply_control_time(&mut self.replica);
            self.check_service(context);
        }
        self.run_leader(context);
        self.replica.flush(context, &mut self.lane);
        self.follow_replica(context);
    }

    fn get_deadline(&self) -> Option<Instant> {
        let needs_poll = self.is_control_lane() || !self.is_current();
        let poll_deadline = needs_poll.then_some(self.maintenance.next_poll());
        let deadlines = [self.replica.get_deadline(), self.lane.get_deadline(), poll_deadline];
        deadlines.into_iter().flatten().min()
    }

    fn get_status(&self) -> MachineStatus {
        let mut status = MachineStatus::from(self.replica.get_status());
        status.add_violations(
            self.lane.leader().into_iter().flat_map(|leader| leader.list_violations()),
        );
        status.condition.has_all_workers = self.lane.has_all_workers();
        self.lane.shared.extend_status(status)
    }
}
