//! Exercises the limits of nodes. The payload of a spawn or message is a list of text commands
//! separated by `;`. A `TEXT` argument extends to the end of its command, and may be empty.
//!
//! | Command | Effect |
//! | --- | --- |
//! | `echo TEXT` | Outputs `TEXT`. |
//! | `ignore TEXT` | Nothing; it pads a payload. |
//! | `send PROCESS TEXT` | Sends `TEXT`. `PROCESS` is a hexadecimal id or `self`. |
//! | `fanout COUNT PROCESS TEXT` | Sends `TEXT` `COUNT` times. |
//! | `send-bytes LENGTH PROCESS` | Sends `LENGTH` spaces, which is an empty command list. |
//! | `multiply DEPTH [PROCESS]` | Sends two `multiply` commands of `DEPTH - 1` to itself, or to `PROCESS`, which sends them back. |
//! | `relay HOPS [PROCESS...]` | Sends a message through `HOPS` more hops, cycling over the processes (default: itself). |
//! | `spin COUNT` | Runs `COUNT` iterations of a hash loop. |
//! | `recurse DEPTH` | Nests `DEPTH` calls. |
//! | `grow KIB` | Adds `KIB` KiB of incompressible state. |
//! | `dirty COUNT` | Changes `COUNT` pseudorandom 1 KiB blocks of that state. |
//! | `timer DELAY_US TEXT` | Runs the command `TEXT` after the delay. |
//! | `clear-timer` | Cancels the timer. |
//! | `start-timers COUNT DELAY_US TEXT` | Starts `COUNT` further timers, 1 µs apart. Each outputs its index and runs `TEXT`. |
//! | `event TAG TEXT` | Emits an event. |
//! | `spawn-controlled MODULE TEXT` | Spawns a child that this process controls, and outputs its id. |
//! | `upgrade PROCESS MODULE TEXT` | Upgrades it. A migration runs the commands `TEXT`. |
//! | `set-controller PROCESS CONTROLLER`, `retire PROCESS` | `CONTROLLER` is a key, a process or `none`. |
//! | `request-reply` | Makes this process output the outcome of its preceding message. |
//! | `spawn MODULE SHARD TEXT` | Spawns a child and outputs its id. `SHARD` is a number or `inherit`. |
//! | `trap TEXT` | Panics with `TEXT`, which rolls back the preceding commands. |
//!
//! Queries output JSON: `message_count`, `timer_count`, `state_kib`, and a `checksum` that depends
//! on the order of the messages.

use std::hint::black_box;
use std::str::FromStr;
use std::time::Duration;

use veract_guest::{
    Context, Deadline, Process, ProcessId, Reply, Result, Sender, StateReader, StateWriter, bail,
    ensure, export_process,
};

/// 1 KiB of state.
type Block = [u64; 128];

#[derive(Default)]
struct Stress {
    message_count: u64,
    timer_count: u64,
    /// Also the state of the pseudorandom generator.
    checksum: u64,
    timer_command: String,
    blocks: Vec<Block>,
}

impl Process for Stress {
    fn init(context: &Context, payload: &[u8]) -> Result<Self> {
        let mut process = Self::default();
        process.run_commands(context, str::from_utf8(payload)?)?;
        Ok(process)
    }

    fn handle_message(&mut self, context: &Context, payload: &[u8]) -> Result {
        self.message_count += 1;
        for chunk in payload.chunks(8) {
            self.checksum ^= chunk.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
            advance_checksum(&mut self.checksum);
        }
        self.run_commands(context, str::from_utf8(payload)?)
    }

    fn handle_timer(&mut self, context: &Context) -> Result {
        self.timer_count += 1;
        let command = std::mem::take(&mut self.timer_command);
        self.run_commands(context, &command)
    }

    fn handle_timer_message(&mut self, context: &Context, payload: &[u8]) -> Result {
        self.timer_count += 1;
        let mut arguments = Arguments(str::from_utf8(payload)?);
        context.write_output(arguments.take_word());
        self.run_command(context, arguments)
    }

    fn handle_reply(&mut self, context: &Context, reply: Reply) -> Result {
        context.write_output(format!("{:?} ", reply.failure));
        context.write_output(reply.output);
        Ok(())
    }

    fn export_state(&self, writer: &mut StateWriter) -> Result {
        let header =
            [self.message_count, self.timer_count, self.checksum, self.blocks.len() as u64];
        writer.write_bytes(header.map(u64::to_le_bytes).as_flattened())?;
        for block in &self.blocks {
            writer.write_bytes(block.map(u64::to_le_bytes).as_flattened())?;
        }
        writer.write_bytes(self.timer_command.as_bytes())
    }

    fn migrate(context: &Context, reader: &mut StateReader, payload: &[u8]) -> Result<Self> {
        // Every earlier build of this example exports its whole state.
        reader.accept_unmarked_export();
        let [message_count, timer_count, checksum, block_count] = read_words(reader)?;
        let mut blocks = Vec::new();
        blocks.try_reserve_exact(block_count.try_into()?)?;
        for _ in 0..block_count {
            blocks.push(read_words(reader)?);
        }
        let mut command = vec![0; reader.remaining_bytes()];
        reader.read_bytes(&mut command)?;
        let mut process = Self {
            message_count,
            timer_count,
            checksum,
            timer_command: command.try_into()?,
            blocks,
        };
        process.run_commands(context, str::from_utf8(payload)?)?;
        Ok(process)
    }

    fn handle_query(&self, context: &Context, _payload: &[u8]) -> Result {
        context.write_output(format!(
            r#"{{"message_count":{},"timer_count":{},"state_kib":{},"checksum":"{:016x}"}}"#,
            self.message_count,
            self.timer_count,
            self.blocks.len(),
            self.checksum
        ));
        Ok(())
    }
}

impl Stress {
    fn run_commands(&mut self, context: &Context, commands: &str) -> Result {
        commands
            .split(';')
            .try_for_each(|command| self.run_command(context, Arguments(command.trim_ascii())))
    }

    fn run_command(&mut self, context: &Context, mut arguments: Arguments) -> Result {
        match arguments.take_word() {
            "" | "ignore" => {}
            "echo" => context.write_output(arguments.0),
            "send" => context.send_message(arguments.take_process(context)?, arguments.0),
            "fanout" => {
                let count: u32 = arguments.take_value("COUNT")?;
                let target = arguments.take_process(context)?;
                (0..count).for_each(|_| context.send_message(target, arguments.0));
            }
            "send-bytes" => {
                let payload = vec![b' '; arguments.take_value("LENGTH")?];
                context.send_message(arguments.take_process(context)?, payload);
            }
            "multiply" => multiply_message(context, arguments)?,
            "relay" => relay_message(context, arguments)?,
            "spin" => {
                for _ in 0..arguments.take_value::<u64>("COUNT")? {
                    advance_checksum(&mut self.checksum);
                }
            }
            "recurse" => self.checksum ^= nest_calls(arguments.take_value("DEPTH")?),
            "grow" => self.add_blocks(arguments.take_value("KIB")?)?,
            "dirty" => self.modify_blocks(arguments.take_value("COUNT")?)?,
            "timer" => {
                context.set_timer(Duration::from_micros(arguments.take_value("DELAY_US")?));
                self.timer_command = arguments.0.to_owned();
            }
            "clear-timer" => context.clear_timer(),
            "start-timers" => start_timers(context, arguments)?,
            "event" => context.emit_event(arguments.take_word(), arguments.0),
            "spawn-controlled" => {
                let (module, shard) = (arguments.take_value("MODULE")?, context.process.shard());
                context.write_output(
                    context.spawn_controlled_process(module, shard, arguments.0).to_string(),
                );
            }
            "upgrade" => {
                let target = arguments.take_process(context)?;
                context.upgrade_process(target, arguments.take_value("MODULE")?, arguments.0);
            }
            "set-controller" => set_controller(context, arguments)?,
            "retire" => context.retire_process(arguments.take_process(context)?),
            "request-reply" => context.request_reply("", u64::MAX),
            "spawn" => spawn_child(context, arguments)?,
            "trap" => panic!("{}", arguments.0),
            name => bail!("unknown command {name:.40}"),
        }
        Ok(())
    }

    fn add_blocks(&mut self, count: usize) -> Result {
        self.blocks.try_reserve_exact(count)?;
        for _ in 0..count {
            self.blocks.push(std::array::from_fn(|_| advance_checksum(&mut self.checksum)));
        }
        Ok(())
    }

    fn modify_blocks(&mut self, count: u32) -> Result {
        ensure!(!self.blocks.is_empty(), "dirty requires state from an earlier grow command");
        for _ in 0..count {
            let value = advance_checksum(&mut self.checksum);
            let index = value as usize % self.blocks.len();
            self.blocks[index][0] = value;
        }
        Ok(())
    }
}

fn multiply_message(context: &Context, mut arguments: Arguments) -> Result {
    if let Some(depth) = arguments.take_value::<u64>("DEPTH")?.checked_sub(1) {
        let target = arguments.take_process(context)?;
        let command = format!("multiply {depth} {}", context.process);
        context.send_message(target, &command);
        context.send_message(target, &command);
    }
    Ok(())
}

fn relay_message(context: &Context, mut arguments: Arguments) -> Result {
    if let Some(hop_count) = arguments.take_value::<u64>("HOPS")?.checked_sub(1) {
        let target = arguments.take_process(context)?;
        context.send_message(target, format!("relay {hop_count} {} {target}", arguments.0));
    }
    Ok(())
}

fn start_timers(context: &Context, mut arguments: Arguments) -> Result {
    let count: u64 = arguments.take_value("COUNT")?;
    let first_time_us =
        context.compute_wake_time(arguments.take_value("DELAY_US")?).as_unix_micros();
    for index in 0..count {
        let deadline = Deadline::from_unix_micros(first_time_us.saturating_add(index));
        context.start_timer(deadline, format!("{index} {}", arguments.0));
    }
    Ok(())
}

fn set_controller(context: &Context, mut arguments: Arguments) -> Result {
    let target = arguments.take_process(context)?;
    let controller = match arguments.take_word() {
        "none" => Sender::None,
        id => id.parse().map(Sender::Key).or_else(|_| id.parse().map(Sender::Process))?,
    };
    context.set_controller(target, controller);
    Ok(())
}

fn read_words<const COUNT: usize>(reader: &mut StateReader) -> Result<[u64; COUNT]> {
    let mut words = [[0; 8]; COUNT];
    reader.read_bytes(words.as_flattened_mut())?;
    Ok(words.map(u64::from_le_bytes))
}

fn spawn_child(context: &Context, mut arguments: Arguments) -> Result {
    let module = arguments.take_value("MODULE")?;
    let child = match arguments.take_word() {
        "inherit" => context.spawn_process(module, arguments.0),
        shard => context.spawn_process_in_shard(
            module,
            Arguments(shard).take_value("SHARD")?,
            arguments.0,
        ),
    };
    context.write_output(child.to_string());
    Ok(())
}

/// One step of a linear congruential generator, with the high bits folded into the weak low bits.
fn advance_checksum(checksum: &mut u64) -> u64 {
    let product = checksum.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1);
    *checksum = product ^ (product >> 32);
    *checksum
}

#[inline(never)]
fn nest_calls(depth: u64) -> u64 {
    // `black_box` keeps the optimizer from turning the recursion into a loop.
    if depth == 0 { 0 } else { black_box(nest_calls(depth - 1)) + 1 }
}

/// The unparsed remainder of a command.
struct Arguments<'a>(&'a str);

impl<'a> Arguments<'a> {
    fn take_word(&mut self) -> &'a str {
        let (word, remainder) = self.0.split_once(' ').unwrap_or((self.0, ""));
        self.0 = remainder.trim_ascii_start();
        word
    }

    fn take_value<T: FromStr>(&mut self, name: &str) -> Result<T> {
        let word = self.take_word();
        word.parse().or_else(|_| bail!("invalid {name} argument '{word:.80}'"))
    }

    fn take_process(&mut self, context: &Context) -> Result<ProcessId> {
        match self.take_word() {
            "" | "self" => Ok(context.process),
            id => id.parse(),
        }
    }
}

export_process!(Stress);
