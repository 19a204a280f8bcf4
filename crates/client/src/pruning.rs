//! Narrows shared Merkle batches to the items that one proof needs.

use std::ptr;

use veract_protocol::merkle::Pruned;

/// Takes `items` as pairs of a batch's owner and an item index. Returns each distinct owner with
/// its batch pruned to those items, by `filter_owner`.
pub(crate) fn prune_batches<'a, O: 'a, T: Clone>(
    items: impl Iterator<Item = (&'a O, usize)>,
    get_batch: fn(&O) -> &Pruned<T>,
    filter_owner: impl Fn(&O, &dyn Fn(&T) -> Option<T>) -> Option<O>,
) -> Vec<O> {
    let mut items: Vec<_> = items.collect();
    items.sort_by_key(|(owner, index)| (ptr::from_ref(*owner), *index));
    let prune_batch = |kept: &[(&'a O, usize)]| {
        let (owner, batch) = (kept[0].0, get_batch(kept[0].0));
        let get_address = |(_, index): &(&O, usize)| ptr::from_ref(&batch.items[*index].1);
        let is_kept =
            |item: &T| kept.binary_search_by_key(&ptr::from_ref(item), get_address).is_ok();
        filter_owner(owner, &|item| is_kept(item).then(|| item.clone()))
    };
    items.chunk_by(|left, right| ptr::eq(left.0, right.0)).filter_map(prune_batch).collect()
}
