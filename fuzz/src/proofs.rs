//! The proof files of the specification's test vectors, and their network.

use std::sync::LazyLock;

use veract_protocol::Genesis;
use veract_verifier::{Compressed, FraudProof, Proof, ProofFile, Result, Verdict, Vm, verify_file};

const MAX_FUEL: u64 = 10_000_000;

pub struct Vectors {
    pub genesis: Genesis,
    pub files: Vec<Vec<u8>>,
    pub vm: Vm,
}

pub static VECTORS: LazyLock<Vectors> = LazyLock::new(|| {
    let vectors = [
        include_str!("../../docs/spec/vectors/proof-files.json"),
        include_str!("../../docs/spec/vectors/proof-files-2.json"),
        include_str!("../../docs/spec/vectors/proof-files-3.json"),
    ]
    .map(|text| serde_json::from_str::<serde_json::Value>(text).unwrap());
    let genesis: Genesis = serde_json::from_value(vectors[0]["genesis"].clone()).unwrap();
    let files = (vectors.iter().flat_map(|vectors| vectors["files"].as_array().unwrap()))
        .map(|vector| hex::decode(vector["file"].as_str().unwrap()).unwrap())
        .collect();
    Vectors { vm: Vm::new(&genesis.parameters).unwrap(), genesis, files }
});

impl Vectors {
    pub fn verify_file(&self, bytes: &[u8]) -> Result<Verdict> {
        verify_file(&self.genesis, &self.vm, bytes, MAX_FUEL)
    }

    /// Returns the valid files that hold a segment, with their verdicts.
    pub fn list_segment_files(&self) -> Vec<(ProofFile, Verdict)> {
        let load_file = |bytes: &Vec<u8>| {
            let mut file = ProofFile::decode(bytes, self.genesis.compute_network_id()).ok()?;
            find_segment(&mut file)?;
            Some((file, self.verify_file(bytes).ok()?))
        };
        self.files.iter().filter_map(load_file).collect()
    }
}

pub fn find_segment(file: &mut ProofFile) -> Option<&mut Compressed> {
    match &mut file.proof {
        Proof::Bundle(bundle) => Some(&mut bundle.segment),
        Proof::Fraud(proof) => match &mut **proof {
            FraudProof::FalseExecution { segment, .. }
            | FraudProof::FalseOrigin { segment, .. } => Some(segment),
            _ => None,
        },
        Proof::Cascade(cascade) => cascade.bundles.first_mut().map(|bundle| &mut bundle.segment),
        Proof::Assignment(_) | Proof::Answer(_) => None,
    }
}
