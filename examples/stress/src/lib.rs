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
//! | `spawn MODULE SHARD TEXT` | Spawns a child and outputs its id. `SHARD` is a number or `inherit`. |
//! | `trap TEXT` | Panics with `TEXT`, which rolls back the preceding commands. |
//!
//! Queries output JSON: `message_count`, `timer_count`, `state_kib`, and a `checksum` that depends
//! on the order of the messages.

use std::hint::black_box;
use std::str::FromStr;

use veract_guest::{Context, Process, ProcessId, Result, bail, ensure, export_process};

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
                context.set_timer(
                    context.timestamp_us.saturating_add(arguments.take_value("DELAY_US")?),
                );
                self.timer_command = arguments.0.to_owned();
            }
            "clear-timer" => context.clear_timer(),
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
