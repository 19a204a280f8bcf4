//! Memoizes successful signature checks.

use std::sync::LazyLock;

use quick_cache::sync::Cache;

use crate::{Result, key::BatchItem};

/// Whether the `signature-cache` feature is on. The node asserts at compile time that it is not.
pub const HAS_SIGNATURE_CACHE: bool = cfg!(feature = "signature-cache");

pub(crate) type SignatureCache = LazyLock<Cache<BatchItem, ()>>;

/// For the simulator, whose nodes share one process.
pub(crate) static ALL_SIGNATURES: SignatureCache = LazyLock::new(|| Cache::new(1 << 21));
/// Those of the last few milliseconds' proposals.
pub(crate) static RECENT_SIGNATURES: SignatureCache = LazyLock::new(|| Cache::new(1 << 10));

/// Passes to `verify` those of `items` that no earlier successful call with `cache` covered.
pub(crate) fn verify_uncached(
    cache: &SignatureCache,
    mut items: Vec<BatchItem>,
    verify: impl FnOnce(&[BatchItem]) -> Result<()>,
) -> Result<()> {
    items.retain(|item| cache.get(item).is_none());
    verify(&items)?;
    items.into_iter().for_each(|item| cache.insert(item, ()));
    Ok(())
}

#[cfg(test)]
mod tests {
    use crate::{Hash, NetworkId, SecretKey, SignatureBatch};

    #[test]
    fn recent_signature_is_valid_only_with_its_own_key_digest_and_history() {
        let [key, other_key] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let (history_id, digest) = (NetworkId([1; 32]), Hash([1; 32]));
        let valid = (history_id, key.public_key(), digest, key.sign(history_id, digest));
        let verify_items = |items: &[_]| {
            let mut batch = SignatureBatch::new(history_id);
            for &(history_id, key, digest, signature) in items {
                batch.push_in_history(history_id, key, digest, signature);
            }
            batch.verify_unless_recent()
        };
        verify_items(&[valid]).unwrap();
        for invalid in [
            (NetworkId([2; 32]), valid.1, digest, valid.3),
            (history_id, other_key.public_key(), digest, valid.3),
            (history_id, valid.1, Hash([2; 32]), valid.3),
            (history_id, valid.1, digest, other_key.sign(history_id, digest)),
        ] {
            // A failed check caches nothing.
            (0..2).for_each(|_| assert!(verify_items(&[valid, invalid]).is_err()));
        }
    }
}
