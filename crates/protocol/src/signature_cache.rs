//! Memoizes successful signature checks for the simulator, whose nodes share one process.

use std::sync::LazyLock;

use quick_cache::sync::Cache;

use crate::{Hash, NetworkId, PublicKey, Result, Signature};

/// Whether the `signature-cache` feature is on. The node asserts at compile time that it is not.
pub const HAS_SIGNATURE_CACHE: bool = cfg!(feature = "signature-cache");

type Item = (PublicKey, Hash, Signature);

/// Passes to `verify` those of `items` that no earlier successful call covered.
pub(crate) fn verify_uncached(
    network_id: NetworkId,
    mut items: Vec<Item>,
    verify: impl FnOnce(&[Item]) -> Result<()>,
) -> Result<()> {
    static VERIFIED: LazyLock<Cache<(NetworkId, Item), ()>> = LazyLock::new(|| Cache::new(1 << 21));
    items.retain(|item| VERIFIED.get(&(network_id, *item)).is_none());
    verify(&items)?;
    items.into_iter().for_each(|item| VERIFIED.insert((network_id, item), ()));
    Ok(())
}
