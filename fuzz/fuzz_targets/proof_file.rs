//! Verifies a proof file. A changed file may verify, but never with a claim that no vector proves.

#![no_main]

use std::sync::LazyLock;

use veract_fuzz::proofs::VECTORS;
use veract_verifier::Verdict;

static VERDICTS: LazyLock<Vec<Verdict>> = LazyLock::new(|| {
    VECTORS.files.iter().filter_map(|file| VECTORS.verify_file(file).ok()).collect()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(verdict) = VECTORS.verify_file(input) {
        assert!(VERDICTS.contains(&verdict), "a changed file has the new verdict {verdict:?}");
    }
});
