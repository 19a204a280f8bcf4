//! Keeps groups of nodes evenly loaded, and moves few of them when the members change.

use std::collections::BTreeMap;

use crate::{LaneId, NodeId};

/// The nodes that serve each shard or lane number.
pub(super) type Groups = BTreeMap<u16, Vec<NodeId>>;

/// An id that takes part in rendezvous scores.
pub(super) trait Index: Copy + Ord {
    fn get_index(self) -> u16;
}

impl Index for u16 {
    fn get_index(self) -> u16 {
        self
    }
}

impl Index for NodeId {
    fn get_index(self) -> u16 {
        self.0
    }
}

impl Index for LaneId {
    fn get_index(self) -> u16 {
        self.0
    }
}

/// The rendezvous score: the SplitMix64 finalizer of `key << 16 | member`. Lower scores rank first.
pub(super) fn compute_score(key: u16, member: u16) -> u64 {
    let mut value =
        ((u64::from(key) << 16) | u64::from(member)).wrapping_add(0x9e37_79b9_7f4a_7c15);
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Extends `group` to `size` with the members that have the lowest `loads`.
pub(super) fn fill_group<M: Index>(
    key: u16,
    group: &mut Vec<M>,
    size: usize,
    loads: &mut BTreeMap<M, usize>,
) {
    if group.len() >= size {
        return;
    }
    let mut candidates: Vec<_> = loads.keys().copied().filter(|id| !group.contains(id)).collect();
    candidates.sort_by_cached_key(|id| (loads[id], compute_score(key, id.get_index())));
    for id in candidates.into_iter().take(size - group.len()) {
        *loads.entry(id).or_default() += 1;
        group.push(id);
    }
}

/// Gives the group of each of `keys` up to `get_size(key)` of `members`, in ascending order, so
/// that the members' group counts differ by at most one.
pub(super) fn rebalance<K: Index, M: Index>(
    groups: &mut BTreeMap<K, Vec<M>>,
    keys: &[K],
    get_size: impl Fn(K) -> usize,
    members: &[M],
) {
    let mut loads: BTreeMap<M, usize> = members.iter().map(|id| (*id, 0)).collect();
    let mut selected: Vec<_> =
        keys.iter().map(|key| (*key, groups.remove(key).unwrap_or_default())).collect();
    for (key, group) in &mut selected {
        group.retain(|id| loads.contains_key(id));
        group.sort_unstable();
        group.truncate(get_size(*key));
        group.iter().for_each(|id| *loads.entry(*id).or_default() += 1);
    }
    for (key, group) in &mut selected {
        fill_group(key.get_index(), group, get_size(*key), &mut loads);
    }
    loop {
        let by_load = loads.iter().map(|(id, load)| (*load, *id));
        let Some(((low, receiver), (high, donor))) = by_load.clone().min().zip(by_load.max())
        else {
            break;
        };
        if high <= low + 1 {
            break;
        }
        let (_, group) = (selected.iter_mut())
            .find(|(_, group)| group.contains(&donor) && !group.contains(&receiver))
            .expect("the donor is in more groups than the receiver");
        group.retain(|id| *id != donor);
        group.push(receiver);
        loads.extend([(donor, high - 1), (receiver, low + 1)]);
    }
    selected.iter_mut().for_each(|(_, group)| group.sort_unstable());
    groups.extend(selected);
}
