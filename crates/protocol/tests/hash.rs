//! Compares batched hashing with the hashing of single values.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use veract_protocol::{Domain, hash_value, hash_values};

fn assert_batch_matches(inputs: &[(Domain, Vec<u8>)]) {
    let expected: Vec<_> =
        inputs.iter().map(|(domain, value)| hash_value(*domain, value)).collect();
    assert_eq!(hash_values(inputs.iter().map(|(domain, value)| (*domain, value))), expected);
}

#[test]
fn batch_matches_single_hashes_at_every_length() {
    let inputs: Vec<_> =
        (0..600).map(|length| (Domain::Object, vec![length as u8; length])).collect();
    inputs.windows(17).for_each(assert_batch_matches);
}

#[test]
fn batch_matches_single_hashes_for_every_count_of_mixed_inputs() {
    let mut random = StdRng::seed_from_u64(1);
    let mut inputs = Vec::new();
    for index in 0..200 {
        assert_batch_matches(&inputs);
        let length = random.random_range(0..[60, 400, 20_000][index % 3]);
        let domain = [Domain::Delivery, Domain::Timer][index % 2];
        inputs.insert(0, (domain, (0..length).map(|_| random.random()).collect()));
    }
}
