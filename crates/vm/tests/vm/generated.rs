//! Seeded differential tests: the harness compares every slot with the reference host.

use rand::prelude::*;
use veract_protocol::{ProcessLimits, Status};
use veract_vm::{HostError, ModuleError, validate_module};

use crate::generator::generate_module;
use crate::harness::{SHARED_VM, TestProcess};
use crate::script::{Command, PAGE, encode_script};
use crate::state::restore_from_objects;
use crate::validation::build_module;

/// Set `VERACT_SEED_COUNT` for a longer run.
pub fn get_seed_count(default_count: u64) -> u64 {
    std::env::var("VERACT_SEED_COUNT").map_or(default_count, |text| text.parse().unwrap())
}

#[test]
fn engines_agree_on_generated_modules() {
    let mut statuses = Vec::new();
    for seed in 0..get_seed_count(300) {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let module = generate_module(&mut random, build_module("", ""));
        if matches!(validate_module(&module), Err(ModuleError::SegmentOutOfBounds { .. })) {
            continue;
        }
        let limits = ProcessLimits { memory_pages: 8, fuel_per_message: 300_000 };
        let mut process = TestProcess::new(&module, limits, &[]);
        statuses.push(process.send_spawn(&[]).result.outcome.status);
        for _ in 0..3 {
            statuses.push(
                process.send_payload(vec![0; random.random_range(0..1_000)]).result.outcome.status,
            );
        }
    }
    for status in [Status::Success, Status::Trapped, Status::OutOfFuel, Status::StackOverflow] {
        let count = statuses.iter().filter(|actual| **actual == status).count();
        println!("{status:?}: {count}");
        assert!(count > 0, "no generated module ended with {status:?}");
    }
}

/// Returns an address near a chunk, leaf, page or region boundary, sometimes out of bounds.
fn generate_address(random: &mut StdRng, memory_bytes: u32) -> u32 {
    let alignment = *[1 << 10, 1 << 14, PAGE, 1 << 18].choose(random).unwrap();
    let boundary = random.random_range(0..=memory_bytes + 2_000) / alignment * alignment;
    boundary.max(8_192) + random.random_range(0..16) - 12
}

pub fn generate_script(random: &mut StdRng, memory_bytes: u32) -> Vec<Command> {
    let command_count = random.random_range(0..5);
    let generate_command = |_| {
        let address = generate_address(random, memory_bytes);
        let length = random.random::<u32>() >> random.random_range(15..32);
        // Zeros return chunks to the image, which removes them from the state.
        let value = if random.random_bool(0.4) { 0 } else { random.random() };
        match random.random_range(0..20) {
            0..=5 => Command::Store { address, value },
            6..=9 => Command::Fill { address, value: value as u8, length },
            10..=11 => Command::Copy {
                destination: address,
                source: generate_address(random, memory_bytes),
                length,
            },
            12 => Command::Grow(random.random_range(0..12)),
            13..=14 => Command::Output { address, length },
            15 => Command::Send { address: 16, length: length % 100, count: 2 },
            16 => Command::SetTimer(random.random_range(1_000..1_100)),
            17 => Command::Load(address),
            18 => Command::ReadContext(address),
            _ => Command::Trap,
        }
    };
    (0..command_count).map(generate_command).collect()
}

#[test]
fn engines_agree_on_interleaved_processes_with_forks_restores_and_budgets() {
    for seed in 0..get_seed_count(300) / 15 {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let mut processes: Vec<_> = (0..12).map(|_| TestProcess::spawn_script()).collect();
        let mut snapshots = Vec::new();
        for _ in 0..800 {
            let process = processes.choose_mut(&mut random).unwrap();
            let commands = generate_script(&mut random, process.process.memory_bytes() as u32);
            let entry = process.build_script_entry(&commands);
            match random.random_range(0..16) {
                0 => drop(process.run_query(&encode_script(&commands))),
                1 => drop(SHARED_VM.apply(&mut process.process.fork(), &entry).unwrap()),
                2 => snapshots.push((process.process.fork(), process.process.get_state_root())),
                3 => process.process = restore_from_objects(&process.process),
                4 => {
                    let result = SHARED_VM.apply_with_budget(&mut process.process, &entry, 210);
                    assert_eq!(result, Err(HostError::BudgetExceeded));
                }
                _ => drop(process.apply_entry(entry)),
            }
        }
        // A restore hashes the contents again, so it detects a write that reached a shared leaf.
        for (snapshot, state_root) in snapshots {
            assert_eq!(restore_from_objects(&snapshot).get_state_root(), state_root);
        }
    }
}
