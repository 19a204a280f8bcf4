//! The first cut, on the logs that the lanes' own elections left behind.

use veract_protocol::{Generation, LaneId, encode, hash_object};

use crate::{harness::build_store, premises::TwoLanes, replicas::run_replicas};

const LANES: [LaneId; 2] = [LaneId(0), LaneId(1)];
const MAX_TAIL_LENGTH: usize = 4;

fn build_branch(mut lanes: TwoLanes, term: u64) -> TwoLanes {
    lanes.network.generation = term;
    for lane in LANES.repeat(MAX_TAIL_LENGTH) {
        let message = lanes.sign_message(lane, &term.to_le_bytes());
        lanes.network.append_messages(vec![message.into()]);
    }
    lanes
}

/// In each lane, each replica has a prefix of the blocks of term 2 or of the conflicting ones of term 3.
#[test]
fn replicas_with_different_tails_adopt_the_most_up_to_date_one_of_each_lane() {
    let base = TwoLanes::new(3);
    let branches = [2, 3].map(|term| build_branch(base.clone(), term).network);
    for seed in 0..40_u64 {
        let networks = [0, 1, 2].map(|replica: u8| {
            let mut network = base.network.clone();
            for lane in LANES {
                let [branch, length, ..] =
                    hash_object(&encode(&(seed, replica, lane))).0.map(usize::from);
                let height = network.lanes[&lane].len() + length % (MAX_TAIL_LENGTH + 1);
                network.lanes.insert(lane, branches[branch % 2].lanes[&lane][..height].to_vec());
            }
            network
        });
        let stores = networks.each_ref().map(build_store);
        run_replicas(&base.network.registry, LaneId::CUTS, &stores);
        for lane in LANES {
            let tails = networks.iter().map(|network| network.lanes[&lane].last().unwrap());
            let expected = tails.max_by_key(|block| (block.metadata.term, block.height())).unwrap();
            for log in stores.iter().map(|store| store.open_lane(lane)) {
                let (height, case) = (expected.height(), format!("seed {seed}, lane {lane}"));
                assert!(log.get_committed_height() > height, "{case}");
                assert_eq!(log.read_block_hash(height), Ok(expected.hash()), "{case}");
                assert!(log.get_term(height + 1) >= Some(Generation::MIN_NUMBER), "{case}");
            }
        }
    }
}
