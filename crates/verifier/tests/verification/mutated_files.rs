//! Seeded changes to the accepted vector files. Their outcomes are recorded in
//! `docs/spec/vectors/mutated-files.json`, and the TypeScript verifier must reach the same.

use std::io::Write;

use flate2::{Compression, write::ZlibEncoder};
use rand::prelude::*;
use serde_json::{Value, json};
use veract_protocol::{Genesis, encode};
use veract_verifier::*;

use crate::load_vectors;

const SOURCES: [(&str, &str); 3] = [
    ("proof-files-2.json", include_str!("../../../../docs/spec/vectors/proof-files-2.json")),
    ("proof-files-3.json", include_str!("../../../../docs/spec/vectors/proof-files-3.json")),
    ("proof-files.json", include_str!("../../../../docs/spec/vectors/proof-files.json")),
];

fn find_segment(file: &mut ProofFile) -> Option<&mut Compressed> {
    match &mut file.proof {
        Proof::Bundle(bundle) => Some(&mut bundle.segment),
        Proof::Fraud(fraud) => match &mut **fraud {
            FraudProof::FalseExecution { segment, .. }
            | FraudProof::FalseOrigin { segment, .. } => Some(segment),
            _ => None,
        },
        _ => None,
    }
}

/// Changes one byte, mostly of a number or tag, since a changed hash or signature fails early.
fn mutate_bytes(random: &mut StdRng, bytes: &mut [u8]) -> (usize, u8) {
    let candidates = [(); 4].map(|()| random.random_range(0..bytes.len()));
    let offset = candidates.into_iter().find(|offset| bytes[*offset] < 8).unwrap_or(candidates[0]);
    let byte = bytes[offset];
    bytes[offset] = *[byte ^ 1, byte ^ 2, byte.wrapping_sub(1), byte ^ 128].choose(random).unwrap();
    (offset, bytes[offset])
}

/// Returns the layer, offset and new byte of one change, and the outcome of the changed file.
fn run_mutation(random: &mut StdRng, genesis: &Genesis, vm: &Vm, vector: &Value) -> Value {
    let mut bytes = hex::decode(vector["file"].as_str().unwrap()).unwrap();
    let mut file = ProofFile::decode(&bytes, genesis.compute_network_id()).unwrap();
    let (layer, (offset, byte)) = match find_segment(&mut file).filter(|_| random.random()) {
        None => ("file", mutate_bytes(random, &mut bytes)),
        Some(segment) => {
            let mut expanded = encode(&segment.expand(MAX_EXPANDED_BYTES).unwrap());
            let change = mutate_bytes(random, &mut expanded);
            let mut encoder = ZlibEncoder::new(Vec::new(), Compression::fast());
            encoder.write_all(&expanded).unwrap();
            segment.data = encoder.finish().unwrap();
            bytes = file.encode();
            ("segment", change)
        }
    };
    let outcome = match verify_file(genesis, vm, &bytes, DEFAULT_MAX_FUEL) {
        Ok(verdict) if json!(verdict) == vector["verdict"] => "unchanged",
        Ok(_) => "accepted",
        Err(Error::Invalid(_)) => "refused",
        Err(_) => "inconclusive",
    };
    json!(format!("{layer} {offset} {byte} {outcome}"))
}

fn run_mutations(mutation_count: usize) -> Value {
    let (mut random, mut files) = (StdRng::seed_from_u64(1), Vec::new());
    for (source, text) in SOURCES {
        let vectors: Value = serde_json::from_str(text).unwrap();
        for vector in vectors["files"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|vector| vector["verdict"].is_object())
        {
            let genesis = vector.get("genesis").unwrap_or(&vectors["genesis"]);
            let genesis: Genesis = serde_json::from_value(genesis.clone()).unwrap();
            let vm = Vm::new(&genesis.parameters).unwrap();
            let mutations =
                (0..mutation_count).map(|_| run_mutation(&mut random, &genesis, &vm, vector));
            files.push(json!({ "source": source, "name": vector["name"], "mutations": Value::from_iter(mutations) }));
        }
    }
    json!({ "mutation_count": mutation_count, "files": files })
}

/// `VERACT_SEED_COUNT` sets the number of changes to each file that `UPDATE_VECTORS` records.
#[test]
fn mutated_files_keep_their_recorded_outcomes() {
    let count = std::env::var("VERACT_SEED_COUNT").map_or(16, |text| text.parse().unwrap());
    let expected = load_vectors("mutated-files.json", || run_mutations(count));
    assert!(run_mutations(expected["mutation_count"].as_u64().unwrap() as usize) == expected);
}
