//! Random modules, for the differential tests and the fuzz corpus.

use rand::prelude::*;

/// Returns a module with the same exports as the module `interface`.
pub fn generate_module(random: &mut StdRng, interface: Vec<u8>) -> Vec<u8> {
    let config = wasm_smith::Config {
        exports: Some(interface),
        max_imports: 0,
        max_memories: 0,
        min_types: 2,
        max_types: 8,
        min_funcs: 3,
        max_funcs: 8,
        max_globals: 6,
        max_instructions: 1_000,
        max_table_elements: 100,
        disallow_traps: random.random_bool(0.7),
        memory_offset_choices: wasm_smith::MemoryOffsetChoices(98, 1, 1),
        bulk_memory_enabled: false,
        exceptions_enabled: false,
        extended_const_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        multi_value_enabled: false,
        reference_types_enabled: false,
        relaxed_simd_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        ..Default::default()
    };
    let mut entropy = vec![0; 32 << 10];
    random.fill_bytes(&mut entropy);
    wasm_smith::Module::new(config, &mut arbitrary::Unstructured::new(&entropy)).unwrap().to_bytes()
}
