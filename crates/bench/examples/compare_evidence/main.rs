//! Compares encodings of attestation evidence on the latest proposals of a running network:
//! `cargo run --release -p veract-bench --example compare_evidence -- NETWORK_FILE`.

mod encodings;

use std::hint::black_box;
use std::time::Instant;

use encodings::{Encoding, IndexPairs, IndexRuns, MessagePaths};
use veract_client::Client;
use veract_protocol::{LaneId, Proposal, SECOND, decode, encode, hash_object};

/// The store's unit of compression.
const FRAME_BYTES: usize = 8 << 10;

/// Returns lane 0's proposals from four seconds to one second before its last client message.
async fn read_proposals(client: &Client) -> veract_client::Result<Vec<Proposal>> {
    let (lane, mut proposals, mut end_time) = (LaneId(0), Vec::new(), 0);
    for height in (1..=client.get_lane_status(lane).await?.height).rev() {
        let block = client.read_blocks(lane, height..=height).await?.remove(0);
        if block.entries().any(|entry| entry.message.source().is_none()) {
            end_time = block.metadata.time.max(end_time);
        }
        match end_time.saturating_sub(block.metadata.time) / SECOND {
            0 => {}
            1..4 => proposals.extend(block.proposals().map(|(_, proposal)| proposal.clone())),
            _ => break,
        }
    }
    Ok(proposals)
}

/// Returns the size of `proposals` in a segment, with `evidence` in place of their own.
fn measure_stored_bytes(proposals: &[Proposal], evidence: &[Vec<u8>]) -> usize {
    let mut stream = Vec::new();
    for (proposal, evidence) in proposals.iter().zip(evidence) {
        stream.extend(encode(&(proposal.header, proposal.signature, &proposal.entries)));
        stream.extend(evidence);
    }
    stream.chunks(FRAME_BYTES).map(|frame| lz4_flex::block::compress(frame).len()).sum()
}

/// Returns the least time of five runs, in nanoseconds.
fn measure_time(operation: impl Fn()) -> usize {
    let times = (0..5).map(|_| {
        let start = Instant::now();
        operation();
        start.elapsed().as_nanos() as usize
    });
    times.min().unwrap_or(0)
}

fn measure_encoding<E: Encoding>(name: &str, proposals: &[Proposal], entry_count: usize) {
    let encode_all = || proposals.iter().map(|proposal| encode(&E::from_proposal(proposal)));
    let encoded: Vec<_> = encode_all().collect();
    let receive_evidence = |bytes: &[u8]| {
        black_box((decode::<E>(bytes).expect("it was encoded above"), hash_object(bytes))).0
    };
    let check_all = || {
        proposals
            .iter()
            .zip(&encoded)
            .map(|(proposal, bytes)| receive_evidence(bytes).compute_digests(&proposal.entries))
    };
    let expected =
        proposals.iter().map(|proposal| proposal.evidence.compute_digests(&proposal.entries));
    assert!(check_all().eq(expected), "{name} changes a signed digest");
    let totals = [
        encoded.iter().map(Vec::len).sum(),
        measure_stored_bytes(proposals, &encoded),
        measure_time(|| encode_all().for_each(|bytes| _ = black_box(bytes))),
        measure_time(|| encoded.iter().for_each(|bytes| _ = receive_evidence(bytes))),
        measure_time(|| check_all().for_each(|digests| _ = black_box(digests))),
    ];
    println!("{name}: {:.1?}", totals.map(|total| total as f64 / entry_count as f64));
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let network_file = std::env::args().nth(1).ok_or("expected the path of a network file")?;
    let client = Client::new(veract_config::read_registry(network_file.as_ref())?);
    let proposals = read_proposals(&client).await?;
    let entry_count: usize = proposals.iter().map(|proposal| proposal.entries.len()).sum();
    let batches = || proposals.iter().flat_map(|proposal| &proposal.evidence);
    println!(
        "{entry_count} entries, {} proposals, {} attestations, {} proof hashes, {} stored bytes without evidence",
        proposals.len(),
        batches().count(),
        batches().map(|evidence| evidence.batch.proof.len()).sum::<usize>(),
        measure_stored_bytes(&proposals, &vec![Vec::new(); proposals.len()]),
    );
    println!("per entry: [evidence bytes, all stored bytes, ns in scheduler, follower, leader]");
    measure_encoding::<IndexPairs>("index pairs", &proposals, entry_count);
    measure_encoding::<IndexRuns>("index runs", &proposals, entry_count);
    measure_encoding::<MessagePaths>("message paths", &proposals, entry_count);
    Ok(())
}
