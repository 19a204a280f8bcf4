//! A native model of the three example guests, timers and channels. It shares no code with the VM,
//! and says what each slot must output and send.

use foldhash::HashMap;
use veract_examples::messages::chain::Hop;
use veract_examples::messages::decode_prefix;
use veract_protocol::{Body, CascadeId, Delivery, Entry, Message, ProcessId, ShardId, Timer};

use super::hashes::compute_message_id;
use crate::history::{Guest, ProcessLog};

/// The state of one process after some slot.
pub(super) struct Model<'a> {
    /// Indexed by spawn nonce, by which a route names its hops.
    processes: &'a [ProcessLog],
    guest: Guest,
    state: GuestState,
    /// The last sequence number sent to each shard.
    channels: HashMap<ShardId, u64>,
}

/// The part of the state that a trap rolls back.
#[derive(Clone, Default)]
struct GuestState {
    message_count: u64,
    timer_count: u64,
    checksum: u64,
    /// The pending timer and the command that it runs.
    timer: Option<(Timer, String)>,
}

/// What one successful call of a guest did.
#[derive(Default)]
struct Transaction {
    output: Vec<u8>,
    sends: Vec<(ProcessId, Vec<u8>)>,
}

pub(super) struct SlotEffects {
    /// `None` if the message traps.
    pub output: Option<Vec<u8>>,
    pub deliveries: Vec<Delivery>,
}

impl<'a> Model<'a> {
    pub fn new(processes: &'a [ProcessLog], guest: Guest) -> Self {
        Self { processes, guest, state: GuestState::default(), channels: HashMap::default() }
    }

    pub fn get_timer(&self) -> Option<Timer> {
        self.state.timer.as_ref().map(|(timer, _)| *timer)
    }

    pub fn run_query(&self) -> Vec<u8> {
        let GuestState { message_count, timer_count, checksum, .. } = self.state;
        match self.guest {
            Guest::Chain | Guest::Counter => message_count.to_string().into(),
            Guest::Stress => format!(
                r#"{{"message_count":{message_count},"timer_count":{timer_count},"state_kib":0,"checksum":"{checksum:016x}"}}"#
            )
            .into(),
        }
    }

    /// Fires a due timer, then handles the message of `entry`.
    pub fn apply_entry(&mut self, entry: &Entry) -> SlotEffects {
        let mut fired = Transaction::default();
        let due_timer = self.state.timer.take_if(|(timer, _)| timer.wake_time < entry.timestamp);
        if let Some((_, command)) = due_timer {
            self.state.timer_count += 1;
            fired = self.run_commands(entry, &command).unwrap_or_default();
        }
        if let (Message::Timer(_), Some((timer, _))) = (&entry.message, &mut self.state.timer) {
            timer.source_slot = entry.slot;
        }
        let handled = match entry.message.body() {
            None => Some(std::mem::take(&mut fired)),
            Some(body) if body.spawn().is_some() => Some(Transaction::default()),
            Some(Body { payload, .. }) => {
                let previous_state = self.state.clone();
                let handled = self.handle_message(entry, payload);
                if handled.is_none() {
                    self.state = previous_state;
                }
                handled
            }
        };
        let output = handled.map(|handled| {
            fired.sends.extend(handled.sends);
            handled.output
        });
        let sends = (0..).zip(fired.sends);
        let deliveries = sends.map(|(index, send)| self.build_delivery(entry, index, send));
        SlotEffects { output, deliveries: deliveries.collect() }
    }

    fn handle_message(&mut self, entry: &Entry, payload: &[u8]) -> Option<Transaction> {
        self.state.message_count += 1;
        match self.guest {
            Guest::Counter => Some(Transaction { output: self.run_query(), sends: Vec::new() }),
            Guest::Chain if payload.is_empty() => Some(Transaction::default()),
            Guest::Chain => {
                let (hop, route) = decode_prefix::<Hop>(payload).ok()?;
                let target = self.processes.get(hop.nonce as usize)?.id;
                Some(Transaction { output: Vec::new(), sends: vec![(target, route.to_vec())] })
            }
            Guest::Stress => {
                for chunk in payload.chunks(8) {
                    let word = chunk.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
                    self.state.checksum = advance_checksum(self.state.checksum ^ word);
                }
                self.run_commands(entry, str::from_utf8(payload).ok()?)
            }
        }
    }

    /// Runs the stress commands that the workload uses. Any other one traps.
    fn run_commands(&mut self, entry: &Entry, commands: &str) -> Option<Transaction> {
        let mut transaction = Transaction::default();
        let parse_send = |arguments: &str| {
            let (target, text) = arguments.split_once(' ')?;
            Some((target.parse().ok()?, text.into()))
        };
        for command in commands.split(';') {
            match command.split_once(' ')? {
                ("echo", text) => transaction.output.extend(text.as_bytes()),
                ("send", arguments) => transaction.sends.push(parse_send(arguments)?),
                ("fanout", arguments) => {
                    let (count, arguments) = arguments.split_once(' ')?;
                    transaction.sends.extend(vec![parse_send(arguments)?; count.parse().ok()?]);
                }
                ("spin", count) => {
                    for _ in 0..count.parse::<u64>().ok()? {
                        self.state.checksum = advance_checksum(self.state.checksum);
                    }
                }
                ("timer", arguments) => {
                    let (delay, command) = arguments.split_once(' ')?;
                    let wake_time = entry.timestamp.saturating_add(delay.parse().ok()?);
                    let timer =
                        Timer { process: entry.process(), source_slot: entry.slot, wake_time };
                    self.state.timer = Some((timer, command.to_owned()));
                }
                _ => return None,
            }
        }
        Some(transaction)
    }

    fn build_delivery(
        &mut self,
        entry: &Entry,
        outbox_index: u16,
        (target, payload): (ProcessId, Vec<u8>),
    ) -> Delivery {
        let sequence = self.channels.entry(target.shard()).or_default();
        *sequence += 1;
        let cascade = match &entry.message {
            Message::Delivery(cause) => cause.cascade,
            message => CascadeId::new(entry.process(), compute_message_id(message)),
        };
        Delivery {
            source: entry.process(),
            source_slot: entry.slot,
            outbox_index,
            target,
            sequence: *sequence,
            cascade,
            body: Body::from_payload(payload),
        }
    }
}

fn advance_checksum(checksum: u64) -> u64 {
    let product = checksum.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1);
    product ^ (product >> 32)
}
