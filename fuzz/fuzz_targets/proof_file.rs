//! Verifies a proof file. A changed file may verify, but never with a claim that no vector proves.

#![no_main]

use std::sync::LazyLock;

use veract_fuzz::proofs::VECTORS;
use veract_verifier::Verdict;

static VERDICTS: LazyLock<Vec<Verdict>> = LazyLock::new(|| {
    VECTORS
        .files
        .iter()
        .filter_map(|file| VECTORS.verify_file(file).ok())
        .map(remove_revocation)
        .collect()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(verdict) = VECTORS.verify_file(input).map(remove_revocation) {
        assert!(VERDICTS.contains(&verdict), "a changed file has the new verdict {verdict:?}");
    }
});

/// A false checkpoint convicts its signers even if the file does not show that it counted.
fn remove_revocation(mut verdict: Verdict) -> Verdict {
    if let Verdict::FraudProof(fraud) = &mut verdict {
        fraud.revokes_checkpoint = false;
    }
    verdict
}
