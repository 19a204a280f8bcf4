//! Signature checks under frequent keys, with precomputed multiples instead of point doublings.
//!
//! The equation is that of ZIP-215, `[8]([s]B - [k]A - R) = 0`, in `curve25519-dalek`'s arithmetic.
//! All inputs are public, so nothing here runs in constant time. See journal/cpu-per-message.md.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use quick_cache::sync::Cache;
use sha2::{Digest, Sha512};

use crate::{PublicKey, Signature, prefetch_value};

/// A table takes 640 KiB, so all of them take at most 40 MiB.
const MAX_KEY_COUNT: usize = 64;
/// Building a table costs as much as 20 checks. A key gets one after this many checks without an
/// eviction, so no sequence of keys adds more than a tenth to the cost.
const USE_COUNT_THRESHOLD: u32 = 200;
/// A scalar is written in 32 signed digits of base 256.
const DIGIT_COUNT: usize = 32;
const MAX_DIGIT: usize = 128;

/// The multiples `digit * 256^position` of one point, by position, then digit from 1.
struct MultipleTable(Vec<EdwardsPoint>);

impl MultipleTable {
    fn new(mut point: EdwardsPoint) -> Self {
        let mut multiples = Vec::with_capacity(DIGIT_COUNT * MAX_DIGIT);
        for _ in 0..DIGIT_COUNT {
            multiples.extend(
                std::iter::successors(Some(point), |sum| Some(sum + point)).take(MAX_DIGIT),
            );
            let half = multiples[multiples.len() - 1];
            point = half + half;
        }
        Self(multiples)
    }

    /// Returns the terms of `[scalar]point`, each with whether it is negative, and prefetches them.
    fn select_terms(&self, scalar: &Scalar) -> [Option<(&EdwardsPoint, bool)>; DIGIT_COUNT] {
        // A reduced scalar is below 2^253, so the last digit leaves no carry.
        let mut carry = 0;
        std::array::from_fn(|position| {
            let digit = usize::from(scalar.as_bytes()[position]) + carry;
            let is_negative = digit > MAX_DIGIT;
            carry = is_negative.into();
            let magnitude = if is_negative { 2 * MAX_DIGIT - digit } else { digit };
            let multiple = &self.0[position * MAX_DIGIT + magnitude.checked_sub(1)?];
            prefetch_value(multiple);
            Some((multiple, is_negative))
        })
    }
}

/// A public key with the multiples of its negation.
struct PrecomputedKey {
    key: PublicKey,
    negated_multiples: MultipleTable,
}

impl PrecomputedKey {
    /// Returns `None` if `key` is not a point.
    fn new(key: PublicKey) -> Option<Self> {
        let point = CompressedEdwardsY(key.0).decompress()?;
        Some(Self { key, negated_multiples: MultipleTable::new(-point) })
    }

    fn is_valid(&self, signed_bytes: &[u8], signature: &Signature) -> bool {
        static BASE_MULTIPLES: LazyLock<MultipleTable> =
            LazyLock::new(|| MultipleTable::new(ED25519_BASEPOINT_POINT));
        let [r_bytes, s_bytes]: [[u8; 32]; 2] = bytemuck::cast(signature.0);
        let Some(s) = Scalar::from_canonical_bytes(s_bytes).into_option() else { return false };
        let challenge =
            Sha512::new_with_prefix(r_bytes).chain_update(self.key.0).chain_update(signed_bytes);
        let k = Scalar::from_bytes_mod_order_wide(&challenge.finalize().into());
        // The terms load during the decompression.
        let terms = [BASE_MULTIPLES.select_terms(&s), self.negated_multiples.select_terms(&k)];
        let Some(r) = CompressedEdwardsY(r_bytes).decompress() else { return false };
        let add_term = |sum: EdwardsPoint, &(term, is_negative): &(&EdwardsPoint, bool)| {
            if is_negative { sum - term } else { sum + term }
        };
        terms.as_flattened().iter().flatten().fold(-r, add_term).is_small_order()
    }
}

#[derive(Default)]
struct KeyUsage {
    use_count: AtomicU32,
    precomputed: OnceLock<PrecomputedKey>,
}

/// Counts a use of `key`, and returns whether it has a table and `signature` is valid.
pub(crate) fn verify_with_table(
    key: PublicKey,
    signed_bytes: &[u8],
    signature: &Signature,
) -> bool {
    static KEYS: LazyLock<Cache<PublicKey, Arc<KeyUsage>>> =
        LazyLock::new(|| Cache::new(MAX_KEY_COUNT));
    let Some(usage) = KEYS.get(&key) else {
        KEYS.insert(key, Arc::default());
        return false;
    };
    if let Some(precomputed) = usage.precomputed.get() {
        return precomputed.is_valid(signed_bytes, signature);
    }
    if usage.use_count.fetch_add(1, Relaxed) == USE_COUNT_THRESHOLD
        && let Some(precomputed) = PrecomputedKey::new(key)
    {
        usage.precomputed.get_or_init(|| precomputed);
    }
    false
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Returns the verdict on which the table and `ed25519-zebra` agree.
    fn compare_verdicts(key: &PrecomputedKey, bytes: &[u8], signature: [u8; 64]) -> bool {
        let item = ed25519_zebra::batch::Item::from((key.key.0.into(), signature.into(), bytes));
        let expected = item.verify_single().is_ok();
        assert_eq!(key.is_valid(bytes, &Signature(signature)), expected, "{signature:?}");
        expected
    }

    fn sign_with_nonce(
        key: PublicKey,
        secret: Scalar,
        nonce: Scalar,
        r_bytes: [u8; 32],
        bytes: &[u8],
    ) -> [u8; 64] {
        let challenge = Sha512::digest([&r_bytes, &key.0, bytes].concat());
        let s = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
        bytemuck::cast([r_bytes, s.to_bytes()])
    }

    fn add_group_order(mut signature: [u8; 64]) -> [u8; 64] {
        let mut carry = 1;
        for (byte, addend) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            let sum = u16::from(*byte) + u16::from(addend) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        signature
    }

    #[test]
    fn verdicts_equal_the_library_for_torsion_non_canonical_encodings_and_flipped_bits() {
        let mut random = StdRng::seed_from_u64(1);
        for key_torsion in EIGHT_TORSION {
            let secret = Scalar::from_bytes_mod_order(random.random());
            let key = PublicKey((EdwardsPoint::mul_base(&secret) + key_torsion).compress().0);
            let precomputed = PrecomputedKey::new(key).unwrap();
            for byte_index in 0..64 {
                let (nonce, bytes) =
                    (Scalar::from_bytes_mod_order(random.random()), random.random::<[u8; 32]>());
                let r = EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[byte_index % 8];
                let mut signature = sign_with_nonce(key, secret, nonce, r.compress().0, &bytes);
                assert!(compare_verdicts(&precomputed, &bytes, signature));
                assert!(!compare_verdicts(&precomputed, &bytes[1..], signature));
                assert!(!compare_verdicts(&precomputed, &bytes, add_group_order(signature)));
                signature[byte_index] ^= 1 << random.random_range(0..8);
                assert!(!compare_verdicts(&precomputed, &bytes, signature));
            }
            // The identity as y = 1 with a negative zero, and as y = p + 1; a point of order 4 as y = p.
            for (first, middle, last) in [(1, 0, 0x80), (0xee, 0xff, 0x7f), (0xed, 0xff, 0xff)] {
                let mut r_bytes = [middle; 32];
                (r_bytes[0], r_bytes[31]) = (first, last);
                let signature = sign_with_nonce(key, secret, Scalar::ZERO, r_bytes, b"text");
                assert!(compare_verdicts(&precomputed, b"text", signature));
            }
        }
    }

    #[test]
    fn frequent_key_gets_a_table_and_still_refuses_other_content() {
        let (network_id, key) = (crate::NetworkId([1; 32]), crate::SecretKey::from_seed([2; 32]));
        let (digest, public_key) = (crate::Hash::ZERO, key.public_key());
        let signature = key.sign(network_id, digest);
        let bytes = crate::build_signed_bytes(network_id, digest);
        let mut verdicts =
            (0..2 * USE_COUNT_THRESHOLD).map(|_| verify_with_table(public_key, &bytes, &signature));
        assert!(verdicts.any(|is_valid| is_valid));
        assert!(public_key.verify(network_id, crate::Hash([1; 32]), &signature).is_err());
    }
}
