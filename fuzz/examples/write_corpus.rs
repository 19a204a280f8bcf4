//! Writes the seed inputs of every target to `fuzz/corpus`.

#[path = "../../crates/vm/tests/vm/generator.rs"]
mod generator;

use std::{collections::HashMap, fs, mem::discriminant, path::Path};

use rand::prelude::*;
use veract_fuzz::{
    frames::{FIRST_READ_HEIGHT, encode_input, start_network},
    proofs::{VECTORS, find_segment},
};
use veract_packets::{ChannelQuery, Packet, Request};
use veract_protocol::{
    AdministratorCommand, Hash, LaneId, MembershipChange, NodeRole, SECOND, Signature, encode,
    hash_object,
};
use veract_sim::{Workload, World};
use veract_state_machine::{Address, Peer};
use veract_verifier::MAX_EXPANDED_BYTES;

const MAX_SEED_BYTES: usize = 32 << 10;
const SEEDS_PER_PACKET_KIND: usize = 12;
const GENERATED_MODULE_COUNT: u64 = 200;

fn main() {
    write_frames();
    write_proofs();
    write_modules();
}

fn write_seed(target: &str, input: &[u8]) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&directory).unwrap();
    if input.len() <= MAX_SEED_BYTES {
        fs::write(directory.join(hash_object(input).to_string()), input).unwrap();
    }
}

fn write_frames() {
    let (mut world, workload) = start_network(|world| world.recorded_packets = Some(vec![]));
    for packet in build_client_packets(&world, &workload) {
        for node in world.oracle.registry().clone().nodes() {
            for lane in [LaneId::CONTROL, LaneId(0), LaneId(1)] {
                let from = Address { peer: Peer::Client(u64::MAX), lane };
                world.send_packet(from, Address::for_node(node.id, lane), packet.clone());
            }
        }
    }
    world.run_for(SECOND);
    for block in world.oracle.list_blocks() {
        write_seed("block", block.bytes());
        write_seed("block", &encode(&***block));
    }
    // A scheduler has one proposal in most blocks, so only merged blocks have chains.
    for blocks in world.oracle.get_lane_blocks(LaneId(0)).chunks(8) {
        let records = blocks.iter().flat_map(|block| block.records.clone()).collect();
        let merged = veract_protocol::Block { metadata: blocks[0].metadata, records };
        write_seed("block", veract_protocol::HashedBlock::new(merged).bytes());
    }
    let mut seed_counts = HashMap::new();
    for (from, to, packet) in world.recorded_packets.take().unwrap() {
        let variant = match &packet {
            Packet::Request { request, .. } => encode(request)[..1].to_vec(),
            Packet::Response { response, .. } => encode(response)[..2].to_vec(),
            Packet::Replication(bytes) => vec![bytes[0], bytes.len().ilog2() as u8],
            _ => Vec::new(),
        };
        let is_from_client = matches!(from.peer, Peer::Client(_));
        let receiver = is_from_client.then_some(to);
        let seed_count = seed_counts.entry((discriminant(&packet), variant, receiver)).or_insert(0);
        *seed_count += 1;
        if *seed_count <= SEEDS_PER_PACKET_KIND {
            let input = encode_input(from, to, packet);
            write_seed("frame", &input);
            write_seed("live_frame", &input);
        }
    }
}

/// Returns one packet of each kind that a client may send.
fn build_client_packets(world: &World, workload: &Workload) -> Vec<Packet> {
    let process = workload.stress[1];
    let message_id = world.oracle.get_entry(process, 2).unwrap().message_id();
    let sender = world.oracle.registry().genesis().administrator;
    let (shard, unit) = (process.shard(), world.list_nodes(NodeRole::Compute)[0]);
    let requests = [
        Request::GetStatus,
        Request::GetHeads(vec![process]),
        Request::ListProcesses { count: 3, minimum: Default::default() },
        Request::PollChannels(vec![ChannelQuery {
            lane: LaneId(0),
            holder_digest: 0,
            channels: vec![(workload.stress[0], shard)],
        }]),
        Request::ReadLog { process, first_slot: 1, last_slot: 3, with_provenance: true },
        Request::ReadFeed {
            shards: vec![shard],
            first_height: FIRST_READ_HEIGHT,
            last_height: FIRST_READ_HEIGHT + 2,
        },
        Request::ReadBlocks { first_height: FIRST_READ_HEIGHT, last_height: FIRST_READ_HEIGHT + 2 },
        Request::FindMessage { message_id, process: Some(process) },
        Request::FindSlots(vec![(process, message_id)]),
        Request::GetGrant(Hash::ZERO),
        Request::ListCheckpoints { process, first_slot: 1, last_slot: 70 },
        Request::FindCheckpoint { process, slot: 70 },
        Request::GetCursors { unit, after_height: 0 },
        Request::GetRegistry { after_version: 0 },
        Request::GetBlob(veract_examples::STRESS.hash()),
        Request::GetObjects(vec![Hash::ZERO]),
        Request::UploadModule(build_interface().into()),
        Request::SubmitFraudProof(VECTORS.files[2].clone().into()),
        Request::ChangeMembership(AdministratorCommand {
            sequence: 0,
            change: MembershipChange::Drain(unit),
            signature: Signature([0; 64]),
        }),
        Request::ReadState { process, slot: 66, query: Some(veract_sim::QUERY.into()) },
        Request::DryRun { process, slot: 3, min_timestamp: 0, sender, payload: "dirty 1".into() },
        Request::GetResults(vec![(process, 2), (process, 65)]),
    ];
    requests.map(|request| Packet::Request { id: 1, request: request.into() }).into()
}

fn write_proofs() {
    VECTORS.files.iter().for_each(|file| write_seed("proof_file", file));
    for (file_index, (mut file, _)) in (0_u8..).zip(VECTORS.list_segment_files()) {
        let segment = find_segment(&mut file).unwrap().expand(MAX_EXPANDED_BYTES).unwrap();
        write_seed("bundle", &encode(&(file_index, segment)));
    }
}

fn build_interface() -> Vec<u8> {
    let text = r#"(memory (export "memory") 1) (func (export "veract_handle") (param i32 i32))"#;
    wat::parse_str(text).unwrap()
}

fn write_modules() {
    veract_examples::EXAMPLE_MODULES.iter().for_each(|module| write_seed("module", module.bytes));
    for text in [
        include_str!("../../crates/vm/tests/guests/floats.wat"),
        include_str!("../../crates/vm/tests/guests/script.wat"),
        include_str!("../../crates/verifier/tests/verification/relay.wat"),
    ] {
        write_seed("module", &wat::parse_str(text).unwrap());
    }
    for seed in 0..GENERATED_MODULE_COUNT {
        let random = &mut StdRng::seed_from_u64(seed);
        write_seed("module", &generator::generate_module(random, build_interface()));
    }
}
