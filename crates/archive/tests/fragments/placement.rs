//! The indexes of members, across changes of the replica set.

use std::collections::BTreeSet;

use veract_archive::Holders;
use veract_protocol::NodeId;

use crate::support::LAYOUT;

#[test]
fn members_keep_distinct_indexes_and_newcomers_take_free_ones() {
    let sets: [&[u16]; 6] = [
        &[0, 1, 2, 3, 4],
        &[0, 1, 2, 3, 4, 5],
        &[0, 2, 3, 4, 5],
        &[0, 2, 3, 4, 5, 6],
        &[0, 2, 3, 4, 5, 6, 7],
        &[0, 2, 3, 4, 5, 6, 7, 8],
    ];
    let sets = sets.map(|set| Vec::from_iter(set.iter().copied().map(NodeId)));
    let holders = Holders::new(&sets, LAYOUT);
    let list_indexes =
        |number| Vec::from_iter((0..9).map(|node| holders.get_index(NodeId(node), number)));
    assert_eq!(
        list_indexes(0),
        [0, 1, 2, 3, 4, 5, 1, 6, 7].map(|index| (index < 7).then_some(index))
    );
    assert_eq!(
        list_indexes(7),
        [2, 3, 4, 0, 1, 5, 3, 6, 7].map(|index| (index < 7).then_some(index))
    );
    for (set_count, set) in (1..).zip(&sets) {
        let earlier = Holders::new(&sets[..set_count], LAYOUT);
        let indexes = BTreeSet::from_iter(set.iter().map(|node| earlier.get_index(*node, 7)));
        assert_eq!(indexes, set.iter().map(|node| holders.get_index(*node, 7)).collect());
        assert_eq!(indexes.len(), set.len());
    }
    assert_eq!(holders.count_fragments([1, 6, 8].map(NodeId)), 1);
}
