//! Dispute bundles, intact and altered.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use veract_protocol::{Parameters, ProcessId, decode, encode, testing::build_genesis};
use veract_verifier::*;

use crate::{assert_error, network::Network};

pub fn export_bundle(network: &Network, process: ProcessId, slot: u64, level: Level) -> Bundle {
    network.with_verifier(|verifier| verifier.export_bundle(process, Some(slot), level)).unwrap().0
}

pub fn change_segment(bundle: &Bundle, change: impl FnOnce(&mut Segment)) -> Bundle {
    let mut segment = bundle.segment.expand(MAX_EXPANDED_BYTES).unwrap();
    change(&mut segment);
    Bundle { segment: Compressed::new(&segment).unwrap(), ..bundle.clone() }
}

fn encode_bundle(network: &Network, bundle: Bundle) -> Vec<u8> {
    network.encode_proof(Proof::Bundle(Box::new(bundle)))
}

#[test]
fn bundle_reproduces_the_state_from_genesis_alone() {
    let (network, process) = Network::with_log(35);
    let genesis = network.registry().genesis();
    for (slot, level, start_slot) in
        [(27, Level::Segment, 20), (30, Level::Segment, 20), (27, Level::Full, 0)]
    {
        let file = encode_bundle(&network, export_bundle(&network, process, slot, level));
        let verdict =
            verify_file(genesis, &Vm::new(&genesis.parameters).unwrap(), &file, DEFAULT_MAX_FUEL)
                .unwrap();
        let Verdict::Bundle(verdict) = verdict else {
            panic!("expected a bundle, got {verdict:?}")
        };
        assert_eq!((verdict.level, verdict.start_slot), (level, start_slot));
        assert_eq!(verdict.state_root, network.get_state(process, slot).get_state_root());
    }
}

#[test]
fn truncated_foreign_and_oversized_bundles_name_the_cause() {
    let (network, process) = Network::with_log(15);
    let bundle = export_bundle(&network, process, 15, Level::Segment);
    let file = encode_bundle(&network, bundle.clone());
    for length in 0..file.len() {
        assert_error(
            network.verify_file(&file[..length]),
            if length < 9 { "not a proof file" } else { "truncated" },
        );
    }
    let foreign = build_genesis(Parameters::default(), 1, 3, 3);
    assert_error(
        verify_file(&foreign, &network.vm, &file, DEFAULT_MAX_FUEL),
        "the file is for network",
    );
    assert_error(
        verify_file(network.registry().genesis(), &network.vm, &file, 100),
        "fuel used by the replay",
    );

    let padded = change_segment(&bundle, |segment| segment.objects.push(vec![0; 20 << 20].into()));
    for (expanded_size, cause) in [
        (1_000, "exactly its declared 1000 bytes"),
        (1 << 30, "above the limit"),
        (u64::MAX, "above the limit"),
    ] {
        let segment = Compressed { expanded_size, ..padded.segment.clone() };
        assert_error(
            network.verify_file(&encode_bundle(&network, Bundle { segment, ..bundle.clone() })),
            cause,
        );
    }
}

#[test]
fn highly_compressible_segment_stays_within_the_ratio_limit() {
    let (network, process) = Network::with_log(3);
    let bundle = change_segment(&export_bundle(&network, process, 3, Level::Full), |segment| {
        segment.objects.push(vec![0; 80 << 20].into())
    });
    assert_eq!(bundle.segment.expand(MAX_EXPANDED_BYTES).unwrap().objects.len(), 3);
}

/// Returns `bytes` with a bit flipped at each index in turn, then with random ranges moved or removed.
fn list_mutations(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let mut rng = StdRng::seed_from_u64(4);
    (0..bytes.len() + 2_000).map(move |index| {
        let mut mutated = bytes.to_vec();
        let start = rng.random_range(0..bytes.len() - 300);
        let range = start..start + rng.random_range(1..300);
        match mutated.get_mut(index) {
            Some(byte) => *byte ^= 1 << rng.random_range(0..8),
            None if rng.random() => {
                mutated.copy_within(range, rng.random_range(0..bytes.len() - 300))
            }
            None => drop(mutated.drain(range)),
        }
        mutated
    })
}

#[test]
fn no_change_to_a_bundle_yields_another_accepted_result() {
    let (mut network, process) = Network::with_log(11);
    network.send_message(process, &process.0);
    network.deliver_all();
    let bundle = export_bundle(&network, process, 13, Level::Segment);
    let file = encode_bundle(&network, bundle.clone());
    let expected = network.verify_file(&file).unwrap();

    // The zlib checksum refuses most changes to the file, so the segment is also changed beneath it.
    let decoded = ProofFile::decode(&file, network.registry().network_id()).unwrap();
    let segment_bytes = encode(&bundle.segment.expand(MAX_EXPANDED_BYTES).unwrap());
    let recompressed = list_mutations(&segment_bytes).filter_map(|bytes| {
        let segment = Compressed::new(&decode(&bytes).ok()?).unwrap();
        Some(
            ProofFile {
                proof: Proof::Bundle(Box::new(Bundle { segment, ..bundle.clone() })),
                ..decoded.clone()
            }
            .encode(),
        )
    });
    let mut refused_count = 0;
    for mutated in list_mutations(&file).chain(recompressed) {
        match network.verify_file(&mutated) {
            Ok(verdict) => assert_eq!(verdict, expected),
            Err(Error::Invalid(_)) => refused_count += 1,
            Err(error) => panic!("expected a verdict on the data, got {error}"),
        }
    }
    assert!(refused_count > 15_000, "only {refused_count} changes were refused");
}

#[test]
fn export_stops_at_each_limit() {
    let (network, process) = Network::with_log(15);
    let (genesis, source) = (network.registry().genesis(), network.build_source());
    let default = ExportLimits::default();
    for (max_memory_bytes, limits, cause) in [
        (10, default, "state size"),
        (usize::MAX, ExportLimits { max_log_bytes: 100, ..default }, "log segment size"),
        (usize::MAX, ExportLimits { max_fuel: 1, ..default }, "fuel"),
    ] {
        let vm = Vm::new(&genesis.parameters).unwrap().with_memory_limit(max_memory_bytes);
        let mut verifier = Verifier::new(genesis.clone(), &vm, &source).unwrap();
        verifier.set_export_limits(limits);
        assert_error(verifier.export_bundle(process, None, Level::Segment), cause);
    }
}
