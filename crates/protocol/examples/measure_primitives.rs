//! Prints the cost of hashes and signatures:
//! `cargo run --release -p veract-protocol --example measure_primitives`.

use std::hint::black_box;
use std::time::Instant;

use veract_protocol::{
    Domain, Hash, NetworkId, SecretKey, SignatureBatch, hash_value, hash_values, merkle,
};

/// Prints the least time per item in 200 runs of `operation`, which handles `item_count` items.
fn measure_operation<T>(name: &str, item_count: usize, mut operation: impl FnMut() -> T) {
    let times = (0..200).map(|_| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed().as_nanos()
    });
    println!("{name}: {} ns", times.min().unwrap_or(0) / item_count as u128);
}

fn main() {
    let inputs = || (0..256_u32).map(|index| (Domain::Delivery, black_box((index, [7_u8; 156]))));
    let hash_singly = || inputs().map(|(domain, value)| hash_value(domain, &value)).collect();
    let digests: Vec<Hash> = hash_singly();
    measure_operation("hash of 160 bytes, alone", 256, hash_singly);
    measure_operation("hash of 160 bytes, in a batch", 256, || hash_values(inputs()));
    measure_operation("Merkle node of 256 leaves", 255, || merkle::compute_root(&digests));

    let (network_id, key) = (NetworkId([1; 32]), SecretKey::generate());
    let sign_digests =
        || digests[..48].iter().map(|digest| (*digest, key.sign(network_id, *digest))).collect();
    let signed: Vec<_> = sign_digests();
    measure_operation("signature", signed.len(), sign_digests);
    for batch_size in [1, 3, 16] {
        measure_operation(&format!("check in a batch of {batch_size}"), signed.len(), || {
            for chunk in signed.chunks(batch_size) {
                let mut batch = SignatureBatch::new(network_id);
                for (digest, signature) in chunk {
                    batch.push(key.public_key(), *digest, *signature);
                }
                batch.verify().expect("the signatures are valid");
            }
        });
    }
}
