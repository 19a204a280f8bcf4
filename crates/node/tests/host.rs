//! The host's contract with machines, checked with a machine that takes text commands.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::runtime::Handle;
use veract_node::{Host, HostOptions};
use veract_packets::{Envelope, Packet, Request};
use veract_protocol::*;
use veract_state_machine::*;
use veract_transport::{Connector, FrameReceiver, FrameSender, Limits};

const TEST_TIMEOUT: Duration = Duration::from_secs(30);
const SLOW_PREPARATION_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
struct CommandRole {
    /// Tasks and rounds that block do so until this is set.
    is_released: Arc<AtomicBool>,
    has_blocked: Arc<AtomicBool>,
}

impl CommandRole {
    fn wait_for_release(&self) {
        self.has_blocked.store(true, Ordering::Relaxed);
        while !self.is_released.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

struct CommandMachine {
    role: CommandRole,
    /// The flag selects the reply: "fired", or else `ignored_count`.
    timer: Option<(Instant, Address, bool)>,
    /// A timer starts the round that blocks, so that it never runs on the thread of a client.
    block_time: Option<Instant>,
    /// Its reply is the name of the thread that runs the round.
    thread_timer: Option<(Instant, Address)>,
    is_always_due: bool,
    ignored_count: usize,
}

impl Role for CommandRole {
    type Machine = CommandMachine;

    const PRIORITY_ROLE: Option<NodeRole> = Some(NodeRole::Compute);

    fn list_lanes(&self, _: &Registry) -> Vec<LaneId> {
        vec![LaneId::CONTROL]
    }

    fn create_machine(&self, _: LaneId, _: &Registry, _: u64) -> Result<CommandMachine> {
        Ok(CommandMachine {
            role: self.clone(),
            timer: None,
            block_time: None,
            thread_timer: None,
            is_always_due: false,
            ignored_count: 0,
        })
    }
}

fn build_packet(text: &str) -> Packet {
    Packet::Request { id: 0, request: Box::new(Request::UploadModule(text.to_owned().into())) }
}

fn extract_text(packet: Packet) -> Bytes {
    let Packet::Request { request, .. } = packet else { panic!("unexpected packet") };
    let Request::UploadModule(text) = *request else { panic!("unexpected request") };
    text
}

impl Machine for CommandMachine {
    type Input = Bytes;
    type Completion = Address;

    fn prepare(_: &Registry, _: LaneId, _: Address, packet: Packet) -> Result<Bytes> {
        let text = extract_text(packet);
        if text.starts_with(b"slow preparation") {
            std::thread::sleep(SLOW_PREPARATION_TIME);
        }
        Ok(text)
    }

    fn handle_input(&mut self, context: &mut Context<Address>, from: Address, command: Bytes) {
        let role = self.role.clone();
        match &*command {
            b"count" => context.send(from, build_packet(&self.ignored_count.to_string())),
            b"timer" | b"count after timer" => {
                self.timer = Some((context.now + 2 * MILLISECOND, from, command == "timer"))
            }
            b"block" => self.block_time = Some(context.now + 1),
            b"block at once" => self.role.wait_for_release(),
            b"thread" => context.send(from, build_packet(std::thread::current().name().unwrap())),
            b"thread after timer" => self.thread_timer = Some((context.now + 300, from)),
            b"spin" | b"stop spinning" => {
                self.is_always_due = command == "spin";
                context.send(from, build_packet(std::thread::current().name().unwrap()));
            }
            b"slow" => {
                std::thread::sleep(Duration::from_millis(2));
                self.ignored_count += 1;
            }
            b"forward" => context.send_local(LaneId(1), from),
            b"sync" => context.spawn(TaskKind::Sync, move || from),
            b"blocked read" => context.spawn(TaskKind::Read, move || {
                role.wait_for_release();
                from
            }),
            b"halt" => {
                context.halt("disk failed");
                context.send(from, build_packet("acknowledged"));
            }
            _ => self.ignored_count += 1,
        }
    }

    fn handle_completion(&mut self, context: &mut Context<Address>, requester: Address) {
        context.send(requester, build_packet("done"));
    }

    fn handle_disconnect(&mut self, _: &mut Context<Address>, _: Peer) {}

    fn flush(&mut self, context: &mut Context<Address>) {
        if self.block_time.take_if(|time| *time <= context.now).is_some() {
            self.role.wait_for_release();
        }
        if let Some((_, requester)) = self.thread_timer.take_if(|(time, _)| *time <= context.now) {
            context.send(requester, build_packet(std::thread::current().name().unwrap()));
        }
        if let Some((_, requester, is_plain)) =
            self.timer.take_if(|(deadline, ..)| *deadline <= context.now)
        {
            let reply = if is_plain { "fired".to_owned() } else { self.ignored_count.to_string() };
            context.send(requester, build_packet(&reply));
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        let timers = self.timer.map(|timer| timer.0).or(self.thread_timer.map(|timer| timer.0));
        self.is_always_due.then_some(0).or(self.block_time).or(timers)
    }

    fn get_status(&self) -> MachineStatus {
        MachineStatus::default()
    }
}

struct Fixture {
    role: CommandRole,
    host: Arc<Host<CommandRole>>,
    address: String,
}

fn derive_key(index: u8) -> SecretKey {
    SecretKey::from_seed([index; 32])
}

impl Fixture {
    fn start() -> Self {
        Self::start_with(false)
    }

    fn start_with(has_hop_loops: bool) -> Self {
        let roles =
            [NodeRole::Storage, NodeRole::Scheduler].into_iter().chain([NodeRole::Compute; 3]);
        let nodes = roles.zip(0..).map(|(role, index)| NodeDescriptor {
            name: format!("node-{index}"),
            role,
            public_key: derive_key(index).public_key(),
            address: "127.0.0.1:0".to_owned(),
            http_url: "http://127.0.0.1:0".to_owned(),
        });
        let (administrator, parameters) = (derive_key(9).public_key(), Parameters::default());
        let genesis = Genesis::new(administrator, parameters, nodes.collect());
        let network_id = genesis.compute_network_id();
        let options = HostOptions {
            identity: Identity {
                network_id,
                history_id: network_id,
                node_id: NodeId(0),
                secret_key: derive_key(0),
            },
            registry: Registry::new(genesis).unwrap().into(),
            thread_count: 1,
            has_hop_loops,
            limits: Limits::default(),
            client_runtime: Handle::current(),
        };
        let role = CommandRole::default();
        let host = Host::new(role.clone(), options).unwrap();
        let address = host.endpoint().listen(([127, 0, 0, 1], 0).into()).unwrap().to_string();
        host.start_lanes();
        Self { role, host, address }
    }

    /// Connects as the node with `node_index`, or as a client.
    async fn connect(&self, node_index: Option<u8>) -> Connection {
        let network_id = self.host.get_registry().network_id();
        let connector = match node_index {
            Some(index) => Connector::authenticated(network_id, &derive_key(index)),
            None => Connector::anonymous(network_id),
        };
        let (sender, receiver) =
            connector.connect(&self.address, derive_key(0).public_key()).await.unwrap();
        Connection { sender, receiver }
    }

    /// Packets that arrive earlier would share the round that blocks.
    async fn wait_until_blocked(&self) {
        let poll = async {
            while !self.role.has_blocked.load(Ordering::Relaxed) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(TEST_TIMEOUT, poll).await.expect("no round has blocked");
    }

    fn release_blocked_work(&self) {
        self.role.is_released.store(true, Ordering::Relaxed);
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        self.release_blocked_work();
    }
}

struct Connection {
    sender: FrameSender,
    receiver: FrameReceiver,
}

impl Connection {
    fn send_command(&self, lane: u16, command: &str) {
        let (lane, packet) = (LaneId(lane), build_packet(command));
        let envelope = Envelope { source_lane: lane, target_lane: lane, packet };
        self.sender.send(encode(&envelope).into()).unwrap();
    }

    /// Returns `None` if the connection closes or `timeout` passes first.
    async fn receive_reply(&mut self, timeout: Duration) -> Option<String> {
        let frame = tokio::time::timeout(timeout, self.receiver.receive()).await.ok()?.ok()?;
        let reply = extract_text(decode::<Envelope>(&frame).unwrap().packet);
        String::from_utf8(reply.into()).ok()
    }

    async fn run_command(&mut self, lane: u16, command: &str) -> String {
        self.send_command(lane, command);
        self.receive_reply(TEST_TIMEOUT).await.expect("no reply")
    }

    /// Repeats `command` until its reply is `expected`. A busy machine can make any round long.
    async fn wait_for_reply(&mut self, lane: u16, command: &str, expected: &str) {
        let repeat = async { while self.run_command(lane, command).await != expected {} };
        let outcome = tokio::time::timeout(TEST_TIMEOUT, repeat).await;
        outcome.unwrap_or_else(|_| panic!("no reply to {command:?} is {expected:?}"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_wakeup_is_lost_between_connections_tasks_and_timers() {
    check_wakeups(Fixture::start()).await;
    check_wakeups(Fixture::start_with(true)).await;
}

async fn check_wakeups(fixture: Fixture) {
    let mut tasks = tokio::task::JoinSet::new();
    for (node_index, command, expected) in [
        (None, "count", "0"),
        (None, "sync", "done"),
        (None, "sync", "done"),
        (None, "timer", "fired"),
        (Some(1), "count", "0"),
        (Some(2), "sync", "done"),
    ] {
        let mut connection = fixture.connect(node_index).await;
        tasks.spawn(async move {
            for _ in 0..if command == "timer" { 200 } else { 2000 } {
                assert_eq!(connection.run_command(0, command).await, expected);
            }
        });
    }
    tasks.join_all().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sync_tasks_do_not_wait_for_reads() {
    let fixture = Fixture::start();
    let mut connection = fixture.connect(None).await;
    (0..50).for_each(|_| connection.send_command(0, "blocked read"));
    assert_eq!(connection.run_command(0, "sync").await, "done");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flooding_client_is_slowed_and_does_not_delay_nodes_or_other_lanes() {
    let fixture = Fixture::start();
    let (mut client, mut node) = (fixture.connect(None).await, fixture.connect(Some(1)).await);
    node.send_command(0, "block");
    fixture.wait_until_blocked().await;
    assert_eq!(node.run_command(1, "timer").await, "fired");
    let padding = " ".repeat(1 << 20);
    let mut sent_count = 0;
    while tokio::time::timeout(Duration::from_secs(1), client.sender.wait_until_drained(0))
        .await
        .is_ok()
    {
        client.send_command(0, &padding);
        sent_count += 1;
        assert!(sent_count < 100, "the host reads without bound");
    }
    node.send_command(0, "count");
    assert_eq!(node.run_command(1, "count").await, "0");
    fixture.release_blocked_work();
    let overtaking_count: usize = node.receive_reply(TEST_TIMEOUT).await.unwrap().parse().unwrap();
    assert!(overtaking_count <= 1, "the node waited for {overtaking_count} client packets");
    assert_eq!(client.run_command(0, "count").await, sent_count.to_string());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_of_the_priority_role_passes_a_full_queue_of_other_nodes() {
    let fixture = Fixture::start();
    let (other, mut priority) = (fixture.connect(Some(1)).await, fixture.connect(Some(2)).await);
    other.send_command(0, "block");
    fixture.wait_until_blocked().await;
    let padding = " ".repeat(1 << 20);
    while tokio::time::timeout(Duration::from_secs(1), other.sender.wait_until_drained(0))
        .await
        .is_ok()
    {
        other.send_command(0, &padding);
    }
    priority.send_command(0, "count");
    assert_eq!(priority.run_command(1, "count").await, "0");
    fixture.release_blocked_work();
    assert_eq!(priority.receive_reply(TEST_TIMEOUT).await.unwrap(), "0");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn short_packets_that_cost_much_time_do_not_share_a_round() {
    let fixture = Fixture::start();
    let (mut client, mut node) = (fixture.connect(None).await, fixture.connect(Some(1)).await);
    node.send_command(0, "block");
    fixture.wait_until_blocked().await;
    assert_eq!(node.run_command(1, "timer").await, "fired");
    (0..200).for_each(|_| client.send_command(0, "slow"));
    assert_eq!(client.run_command(1, "count").await, "0");
    node.send_command(0, "count after timer");
    assert_eq!(node.run_command(1, "count").await, "0");
    fixture.release_blocked_work();
    let handled_count: usize = node.receive_reply(TEST_TIMEOUT).await.unwrap().parse().unwrap();
    assert!(handled_count <= 2, "a timer of 2 ms waited for {handled_count} packets of 2 ms each");
    assert_eq!(client.run_command(0, "count").await, "200");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn local_message_starts_and_reaches_another_machine() {
    let fixture = Fixture::start();
    let mut connection = fixture.connect(None).await;
    connection.send_command(0, "forward");
    let frame = connection.receiver.receive().await.unwrap();
    assert_eq!(decode::<Envelope>(&frame).unwrap().source_lane, LaneId(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counters_of_an_unresponsive_machine_do_not_fall() {
    let fixture = Fixture::start();
    let mut connection = fixture.connect(None).await;
    assert_eq!(connection.run_command(0, "count").await, "0");
    let get_report = || fixture.host.list_lane_reports().swap_remove(0);
    let before = get_report();
    assert!(before.counters["stage_inbox_wait_sum_microseconds"] > 0);
    connection.send_command(0, "block");
    let blocked = std::iter::repeat_with(get_report).find(|report| report.unready_reason.is_some());
    let counters = blocked.unwrap().counters;
    assert!(before.counters.iter().all(|(name, value)| counters.get(name) >= Some(value)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn halt_suppresses_later_effects_in_every_lane() {
    let fixture = Fixture::start();
    let mut connection = fixture.connect(None).await;
    assert_eq!(connection.run_command(1, "count").await, "0");
    connection.send_command(0, "halt");
    assert_eq!(fixture.host.wait_for_halt().await, "disk failed");
    connection.send_command(1, "count");
    assert_eq!(connection.receive_reply(Duration::from_millis(300)).await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invalid_frame_closes_only_its_connection() {
    let fixture = Fixture::start();
    let mut connections =
        futures::future::join_all([None; 3].map(|index| fixture.connect(index))).await;
    let node_packet = (LaneId(0), LaneId(0), Packet::Offer(Vec::new()));
    connections[2].sender.send(encode(&node_packet).into()).unwrap();
    connections[0].sender.send(vec![0; 9].into()).unwrap();
    connections[1].send_command(Parameters::default().lane_count, "count");
    for connection in &mut connections {
        assert_eq!(connection.receive_reply(TEST_TIMEOUT).await, None);
        assert!(connection.sender.check_open().is_err());
    }
    assert_eq!(fixture.connect(None).await.run_command(0, "count").await, "0");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn packet_of_a_node_for_a_lane_that_is_not_added_yet_keeps_its_connection() {
    let fixture = Fixture::start();
    let mut node = fixture.connect(Some(1)).await;
    node.send_command(Parameters::default().lane_count, "count");
    assert_eq!(node.run_command(0, "count").await, "0");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn short_rounds_and_timers_run_on_the_event_loop_and_long_rounds_on_their_own_thread() {
    let fixture = Fixture::start();
    let mut node = fixture.connect(Some(1)).await;
    node.wait_for_reply(0, "thread", "event-loop").await;
    node.wait_for_reply(0, "thread after timer", "event-loop").await;
    (0..20).for_each(|_| node.send_command(0, "slow"));
    assert_eq!(node.run_command(0, "thread").await, "lane-0");
    node.wait_for_reply(0, "thread", "event-loop").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rounds_that_block_the_event_loop_delay_no_packet_or_timer_of_another_lane() {
    let fixture = Fixture::start();
    let mut node = fixture.connect(Some(1)).await;
    for lane in 0..2 {
        node.wait_for_reply(lane, "thread", "event-loop").await;
    }
    for lane in 0..2 {
        fixture.role.has_blocked.store(false, Ordering::Relaxed);
        node.send_command(lane, "block at once");
        fixture.wait_until_blocked().await;
        assert_eq!(node.run_command(2, "timer").await, "fired");
    }
    assert_eq!(fixture.connect(Some(2)).await.run_command(2, "timer").await, "fired");
    fixture.release_blocked_work();
    node.wait_for_reply(2, "thread", "event-loop").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rounds_and_timers_follow_a_scheduler_to_its_hop_loop_which_has_a_standby() {
    let fixture = Fixture::start_with(true);
    let (mut scheduler, mut unit) =
        (fixture.connect(Some(1)).await, fixture.connect(Some(2)).await);
    for command in ["thread", "thread after timer"] {
        unit.wait_for_reply(0, command, "event-loop").await;
        scheduler.wait_for_reply(0, command, "hop-loop-2").await;
    }
    // The loop of the last reply takes this command if its round has not ended yet.
    scheduler.send_command(0, "block at once");
    fixture.wait_until_blocked().await;
    assert_eq!(scheduler.run_command(1, "timer").await, "fired");
    unit.wait_for_reply(1, "thread", "event-loop").await;
    fixture.release_blocked_work();
    scheduler.wait_for_reply(0, "thread", "hop-loop-2").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn machine_that_is_always_due_does_not_starve_the_connections() {
    let fixture = Fixture::start();
    let mut node = fixture.connect(Some(1)).await;
    // A preempted round moves the machine to its own thread, which would also end a starvation.
    // So does the standby thread now and then, and one success therefore shows nothing.
    let repeat = async {
        let mut success_count = 0;
        while success_count < 500 {
            node.run_command(0, "spin").await;
            if node.run_command(0, "stop spinning").await == "event-loop" {
                success_count += 1;
            }
            node.wait_for_reply(0, "thread", "event-loop").await;
        }
    };
    let outcome = tokio::time::timeout(TEST_TIMEOUT, repeat).await;
    outcome.expect("the loop reads no packet while it runs a machine that is always due");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_frame_delays_later_frames_of_its_own_connection_only() {
    let fixture = Fixture::start();
    let (mut sender, mut other) = (fixture.connect(Some(1)).await, fixture.connect(Some(2)).await);
    sender.send_command(0, &format!("slow preparation{}", " ".repeat(100_000)));
    sender.send_command(0, "count");
    tokio::time::sleep(SLOW_PREPARATION_TIME / 10).await;
    assert_eq!(other.run_command(0, "count").await, "0");
    assert_eq!(sender.receive_reply(TEST_TIMEOUT).await.unwrap(), "1");
}
