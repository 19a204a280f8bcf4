//! Sends commands to `stress` processes and reads their states.

use veract_packets::{Request, Response};
use veract_protocol::{testing::derive_key, *};
use veract_vm::{Applied, Process};

use super::Harness;

impl Harness {
    /// Spawns a process in `shard` with the key named `owner`, and runs until it is executed.
    pub fn spawn_process(&mut self, owner: &str, shard: u16) -> ProcessId {
        let message = self.backend.network.sign_spawn(
            &derive_key(owner),
            ShardId(shard),
            veract_examples::STRESS.hash(),
            b"",
        );
        let process = message.target;
        self.backend.schedule_messages(vec![message.into()]);
        self.run_for(20 * MILLISECOND);
        process
    }

    pub fn send_command(&mut self, process: ProcessId, command: &str) {
        self.send_commands(process, command, 1);
    }

    /// Schedules `command` `count` times, in one block.
    pub fn send_commands(&mut self, process: ProcessId, command: &str, count: usize) {
        let key = derive_key("client");
        let messages = (0..count)
            .map(|_| self.backend.network.sign_message(&key, process, command.as_bytes()).into())
            .collect();
        self.backend.schedule_messages(messages);
    }

    pub fn get_head_slot(&self, process: ProcessId) -> Slot {
        self.backend.logs[&process].len() as Slot
    }

    /// Replays the log of `process` up to `slot` without any compute unit.
    pub fn replay_log(&self, process: ProcessId, slot: Slot) -> (Process, Vec<Applied>) {
        let registry = self.registry();
        let mut state =
            Process::new(registry.network_id(), registry.parameters().shard_count, process);
        let entries = self.backend.logs[&process][..slot as usize].iter();
        let applied = entries.map(|entry| self.vm.apply(&mut state, entry).unwrap()).collect();
        (state, applied)
    }

    pub fn send_read(
        &mut self,
        unit: NodeId,
        process: ProcessId,
        request: Request,
    ) -> Result<Response> {
        self.send_requests(unit, self.registry().get_lane(process.shard()), vec![request]).remove(0)
    }

    /// Checks that `unit` signs the true state root of `process` at `slot`, and returns its answer.
    #[track_caller]
    pub fn check_state_root(
        &mut self,
        unit: NodeId,
        process: ProcessId,
        slot: Slot,
    ) -> StateAnswer {
        let response =
            self.send_read(unit, process, Request::ReadState { process, slot, query: None });
        let Ok(Response::State(answer)) = response else {
            panic!("unexpected response {response:?}")
        };
        answer.verify(self.registry()).unwrap();
        let (expected, _) = self.replay_log(process, slot);
        assert_eq!(answer.statement.log_hash, expected.log_hash());
        assert_eq!(answer.statement.value, StateValue::Root(expected.get_state_root()));
        answer.statement
    }

    /// Checks that the logs hold exactly the messages that replay emits.
    #[track_caller]
    pub fn check_exactly_once(&self) {
        let logs = &self.backend.logs;
        let applied = logs
            .keys()
            .flat_map(|process| self.replay_log(*process, self.get_head_slot(*process)).1);
        let mut emitted: Vec<_> =
            applied.flat_map(|applied| applied.deliveries).map(|(id, _)| id).collect();
        let deliveries =
            logs.values().flatten().filter(|entry| matches!(entry.message, Message::Delivery(_)));
        let mut scheduled: Vec<_> = deliveries.map(HashedEntry::message_id).collect();
        emitted.sort_unstable();
        scheduled.sort_unstable();
        assert!(
            emitted == scheduled,
            "{} messages were emitted and {} scheduled",
            emitted.len(),
            scheduled.len()
        );
    }
}
