//! Replaces the segment of a bundle or fraud proof, which compression hides from `proof_file`.
//! An input is the index of a file and an encoded segment.

#![no_main]

use std::{collections::BTreeMap, sync::LazyLock};

use veract_fuzz::proofs::{VECTORS, find_segment};
use veract_protocol::{Bytes, decode, hash_object};
use veract_verifier::{Compressed, ProofFile, Segment, Verdict};
use veract_vm::restore_process;

const QUERY_FUEL_BUDGET: u64 = 100_000;

static FILES: LazyLock<Vec<(ProofFile, Verdict)>> = LazyLock::new(|| VECTORS.list_segment_files());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok((file_index, segment)) = decode::<(u8, Segment)>(input) else { return };
    let (mut file, expected) = FILES[usize::from(file_index) % FILES.len()].clone();
    *find_segment(&mut file).unwrap() = Compressed::new(&segment).unwrap();
    if let Ok(verdict) = VECTORS.verify_file(&file.encode()) {
        assert_eq!(verdict, expected);
    }
    restore_each_object(&segment.objects);
});

/// A dishonest committee can sign any root, so every object is tried as one.
fn restore_each_object(objects: &[Bytes]) {
    let objects: BTreeMap<_, _> = objects.iter().map(|bytes| (hash_object(bytes), bytes)).collect();
    for root in objects.keys() {
        if let Ok(process) = restore_process(*root, |hash| objects.get(&hash)) {
            assert_eq!(process.get_state_root(), *root, "the state has two encodings");
            _ = VECTORS.vm.query_with_budget(&process, &[], QUERY_FUEL_BUDGET);
        }
    }
}
