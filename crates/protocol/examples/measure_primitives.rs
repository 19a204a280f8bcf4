//! Prints the cost of hashes and signatures:
//! `cargo run --release -p veract-protocol --example measure_primitives`.

use std::hint::black_box;
use std::time::Instant;

use veract_protocol::{Domain, Hash, NetworkId, SecretKey, SignatureBatch, hash_value, merkle};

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
    measure_operation("hash of 160 bytes", 256, hash_singly);
    measure_operation("Merkle node of 256 leaves", 255, || merkle::compute_root(&digests));

    let network_id = NetworkId([1; 32]);
    let keys = Vec::from_iter((0..240).map(|_| SecretKey::generate()));
    let sign_digests = |key_count| {
        let pairs = keys[..key_count].iter().cycle().zip(&digests[..keys.len()]);
        Vec::from_iter(
            pairs.map(|(key, digest)| (key.public_key(), *digest, key.sign(network_id, *digest))),
        )
    };
    measure_operation("signature", keys.len(), || sign_digests(1));
    for (key_count, batch_size) in
        [(4, 1), (4, 3), (4, 20), (240, 1), (240, 2), (240, 3), (240, 20), (240, 60)]
    {
        let signed = sign_digests(key_count);
        let name = format!("check under one of {key_count} keys, in a batch of {batch_size}");
        measure_operation(&name, signed.len(), || {
            for chunk in signed.chunks(batch_size) {
                let mut batch = SignatureBatch::new(network_id);
                for &(key, digest, signature) in chunk {
                    batch.push(key, digest, signature);
                }
                batch.verify().expect("the signatures are valid");
            }
        });
    }
}
