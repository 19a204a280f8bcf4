//! Packed and tree memories that share instances give the results and roots of the reference host.

use rand::prelude::*;

use crate::harness::{SHARED_VM, TestProcess};
use crate::script::{Command, IMAGE_ADDRESS, PAGE};

/// Returns a write near a chunk boundary, below a bound that grows with `step`.
fn choose_write(random: &mut StdRng, step: u32) -> Command {
    let address =
        IMAGE_ADDRESS - 8 + 1_024 * random.random_range(0..=step / 4) + random.random_range(0..16);
    match random.random_range(0..8) {
        0 => Command::Fill { address, value: 0, length: 4_000 },
        1 => Command::Fill { address, value: 7, length: random.random_range(0..30 * step + 1) },
        _ => Command::Store { address, value: random.random() },
    }
}

#[test]
fn interleaved_processes_agree_with_the_reference_while_they_outgrow_the_packed_form() {
    let mut random = StdRng::seed_from_u64(1);
    let mut processes: Vec<_> = (0..3).map(|_| TestProcess::spawn_script()).collect();
    for _ in 0..1_500 {
        let process = processes.choose_mut(&mut random).unwrap();
        let step = process.process.slot() as u32;
        if step > random.random_range(60..200) {
            *process = TestProcess::spawn_script();
            continue;
        }
        let mut commands =
            vec![choose_write(&mut random, step), Command::Output { address: 0, length: PAGE }];
        commands.extend(random.random_bool(0.2).then_some(Command::Trap));
        let (entry, mut fork) = (process.build_script_entry(&commands), process.process.fork());
        if random.random() {
            drop(fork);
            process.apply_entry(entry);
        } else {
            let applied = process.apply_entry(entry.clone());
            assert_eq!(SHARED_VM.apply(&mut fork, &entry).unwrap(), applied);
        }
    }
}
