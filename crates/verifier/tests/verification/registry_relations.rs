//! `docs/spec/vectors/registry-relations.json`: how every implementation compares two registries.

use serde_json::{Value, json};
use veract_protocol::{testing::TestNetwork, *};

/// Each letter is a record: the upload of that module, or for a digit the recovery of that epoch.
const HISTORIES: [&str; 9] = ["", "a", "ab", "ac", "abc", "a1", "a1b", "ab1", "a2"];

fn build_vectors() -> Value {
    let genesis = TestNetwork::new(Parameters::default());
    let build_registry = |history: &str| {
        let mut network = genesis.clone();
        for letter in history.chars() {
            match letter.to_digit(10) {
                Some(epoch) => drop(network.record_recovery(epoch.into())),
                None => drop(network.upload_module(&[letter as u8])),
            }
        }
        network
    };
    let registries = HISTORIES.map(|history| {
        let network = build_registry(history);
        let records = Vec::from_iter(network.registry.get_records_after(0).cloned());
        let relations =
            HISTORIES.map(|other| network.registry.compare_with(&build_registry(other).registry));
        json!({ "name": history, "records": hex::encode(encode(&records)), "relations": relations })
    });
    json!({ "genesis": genesis.registry.genesis(), "registries": registries })
}

#[test]
fn registries_relate_as_in_the_vectors() {
    let vectors = crate::load_vectors("registry-relations.json", build_vectors);
    assert_eq!(vectors, build_vectors());
    let find_index = |name| HISTORIES.iter().position(|history| *history == name).unwrap();
    for (first, second, expected) in [
        ("ab", "ab", "equal"),
        ("", "a1", "earlier"),
        ("ab1", "ab", "later"),
        ("ab", "a1", "abandoned"),
        ("abc", "a1", "abandoned"),
        ("a2", "a1b", "recovered"),
        ("ac", "abc", "forked"),
        ("a1b", "ab1", "forked"),
    ] {
        let relation = &vectors["registries"][find_index(first)]["relations"][find_index(second)];
        assert_eq!(relation, expected, "{first:?} and {second:?}");
    }
}
