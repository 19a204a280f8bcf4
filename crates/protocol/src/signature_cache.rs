//! Memoizes successful signature checks for the simulator, whose nodes share one process.

use std::sync::LazyLock;

use quick_cache::sync::Cache;

use crate::{Result, key::BatchItem};

/// Whether the `signature-cache` feature is on. The node asserts at compile time that it is not.
pub const HAS_SIGNATURE_CACHE: bool = cfg!(feature = "signature-cache");

/// Passes to `verify` those of `items` that no earlier successful call covered.
pub(crate) fn verify_uncached(
    mut items: Vec<BatchItem>,
    verify: impl FnOnce(&[BatchItem]) -> Result<()>,
) -> Result<()> {
    static VERIFIED: LazyLock<Cache<BatchItem, ()>> = LazyLock::new(|| Cache::new(1 << 21));
    items.retain(|item| VERIFIED.get(item).is_none());
    verify(&items)?;
    items.into_iter().for_each(|item| VERIFIED.insert(item, ()));
    Ok(())
}
