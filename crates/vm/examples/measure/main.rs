//! Times the VM alone: `cargo run --release -p veract-vm --example measure -- [market|state|compile]`.

mod compile;
mod market;
#[allow(dead_code)]
#[path = "../../tests/vm/shapes.rs"]
mod shapes;
mod state;

use std::time::{Duration, Instant};

use veract_protocol::{
    Body, ClientMessage, Entry, HashedEntry, Message, NetworkId, Parameters, ProcessId, PublicKey,
    Signature,
};
use veract_vm::{Process, Vm};

/// The allocator of the `veract` binary.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const OWNER: PublicKey = PublicKey([1; 32]);

type Suite = fn(&Vm);

fn main() {
    let selected = std::env::args().nth(1);
    let suites: [(_, Suite); 3] = [
        ("market", market::measure_market),
        ("state", state::measure_states),
        ("compile", compile::measure_compilation),
    ];
    for (name, run_suite) in suites {
        if selected.as_deref().is_none_or(|selected| selected == name) {
            run_suite(&Vm::new(&Parameters::default()).unwrap());
        }
    }
}

fn create_process(id: ProcessId) -> Process {
    Process::new(NetworkId([0; 32]), Parameters::default().shard_count, id)
}

fn build_message(sender: PublicKey, target: ProcessId, body: Body) -> Message {
    ClientMessage { sender, target, nonce: 0, expires_at: 0, body, signature: Signature([0; 64]) }
        .into()
}

fn build_entry(process: &Process, message: Message) -> HashedEntry {
    let (previous, slot) = (process.log_hash(), process.slot() + 1);
    HashedEntry::new(Entry { previous, slot, timestamp: slot, flags: Default::default(), message })
}

fn measure_time<T>(function: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (function(), start.elapsed())
}

fn print_row(label: &str, duration: Duration) {
    println!("{label:<64}{duration:>12.2?}");
}
