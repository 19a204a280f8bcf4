//! The one Ed25519 verifier: the equation of ZIP-215, `[8]([s]B - [k]A - R) = 0`.
//!
//! `curve25519-dalek` does all arithmetic. Unlike a signature library, this module keeps the points of
//! recent keys, which journal/decisions/hand-written-primitives.md measures. The tests compare its verdicts
//! with those of `ed25519-zebra`. All inputs are public, so nothing here runs in constant time.

use std::sync::{Arc, LazyLock, OnceLock};

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY,
    scalar::HalfWidthScalar, traits::VartimeMultiscalarMul,
};
use quick_cache::sync::Cache;
use sha2::{Digest, Sha512};

use crate::{PublicKey, Signature};

/// Each takes 400 bytes.
const MAX_CACHED_KEY_COUNT: usize = 4_096;
/// Fewer signatures take less time one by one.
const MIN_BATCH_SIZE: usize = 3;

struct DecodedKey {
    /// `-A`.
    point: EdwardsPoint,
    /// `[2^128]point`, which halves the doublings of a single check. It costs as much as it saves in
    /// two checks, so the first use of a key does not compute it.
    shifted_point: OnceLock<EdwardsPoint>,
}

/// The equation of one well-formed signature.
pub(crate) struct Equation {
    key: Arc<DecodedKey>,
    was_key_cached: bool,
    /// `-R`.
    commitment: EdwardsPoint,
    s: Scalar,
    k: Scalar,
}

fn decode_negated_point(bytes: [u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(bytes).decompress().map(|point| -point)
}

impl Equation {
    /// Returns `None` if `key` or `R` is no point, or `s` is not below the group order.
    pub fn decode(key: PublicKey, signed_bytes: &[u8], signature: &Signature) -> Option<Self> {
        static KEYS: LazyLock<Cache<PublicKey, Arc<DecodedKey>>> =
            LazyLock::new(|| Cache::new(MAX_CACHED_KEY_COUNT));
        let ([r_bytes, s_bytes], []) = signature.0.as_chunks() else { return None };
        let challenge = Sha512::new_with_prefix(r_bytes).chain_update(key.0);
        let challenge = challenge.chain_update(signed_bytes).finalize();
        let cached_key = KEYS.get(&key);
        let decode_key = || {
            let point = decode_negated_point(key.0)?;
            let decoded = Arc::new(DecodedKey { point, shifted_point: OnceLock::new() });
            KEYS.insert(key, decoded.clone());
            Some(decoded)
        };
        Some(Self {
            was_key_cached: cached_key.is_some(),
            key: cached_key.or_else(decode_key)?,
            commitment: decode_negated_point(*r_bytes)?,
            s: Scalar::from_canonical_bytes(*s_bytes).into_option()?,
            k: Scalar::from_bytes_mod_order_wide(&challenge.into()),
        })
    }

    /// Returns the index of the first of `equations` that does not hold.
    pub fn find_unsatisfied(equations: &[Self]) -> Option<usize> {
        if equations.len() >= MIN_BATCH_SIZE && Self::is_sum_satisfied(equations) {
            return None;
        }
        equations.iter().position(|equation| !equation.is_satisfied())
    }

    fn is_satisfied(&self) -> bool {
        let Self { key, commitment, s, k, .. } = self;
        let sum = if self.was_key_cached {
            let shift = Scalar::from(u128::MAX) + Scalar::ONE;
            let shifted_point = key.shifted_point.get_or_init(|| {
                EdwardsPoint::vartime_double_scalar_mul_basepoint(&shift, &key.point, &Scalar::ZERO)
            });
            let [low, high] = [0, 1].map(|index| {
                HalfWidthScalar::from(u128::from_le_bytes(k.as_bytes().as_chunks().0[index]))
            });
            EdwardsPoint::vartime_triple_scalar_mul_basepoint(
                &low,
                &key.point,
                &high,
                shifted_point,
                s,
            )
        } else {
            EdwardsPoint::vartime_double_scalar_mul_basepoint(k, &key.point, s)
        };
        (sum + commitment).is_small_order()
    }

    /// Checks a sum of `equations` with random 128-bit weights. The cofactor makes that equivalent
    /// to checking each. Neighbours with the same key share its term.
    fn is_sum_satisfied(equations: &[Self]) -> bool {
        let (mut terms, mut base_scalar) =
            (Vec::with_capacity(2 * equations.len() + 1), Scalar::ZERO);
        for group in equations.chunk_by(|left, right| Arc::ptr_eq(&left.key, &right.key)) {
            let mut key_scalar = Scalar::ZERO;
            for Self { commitment, s, k, .. } in group {
                let weight = Scalar::from(rand::random::<u128>());
                base_scalar += weight * s;
                key_scalar += weight * k;
                terms.push((weight, commitment));
            }
            terms.push((key_scalar, &group[0].key.point));
        }
        terms.push((base_scalar, &ED25519_BASEPOINT_POINT));
        let (scalars, points) = (terms.iter().map(|term| &term.0), terms.iter().map(|term| term.1));
        EdwardsPoint::vartime_multiscalar_mul(scalars, points).is_small_order()
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::SecretKey;

    fn decode_valid_equations(seeds: &[u8]) -> Vec<Equation> {
        let (network_id, digest) = (crate::NetworkId([1; 32]), crate::Hash::ZERO);
        let bytes = crate::build_signed_bytes(network_id, digest);
        let keys = seeds.iter().map(|seed| SecretKey::from_seed([*seed; 32]));
        keys.map(|key| {
            Equation::decode(key.public_key(), &bytes, &key.sign(network_id, digest)).unwrap()
        })
        .collect()
    }

    /// Returns the verdict on which `ed25519-zebra`, both single checks and a batch agree.
    fn compare_verdicts(key: PublicKey, bytes: &[u8], signature: [u8; 64]) -> bool {
        let item = ed25519_zebra::batch::Item::from((key.0.into(), signature.into(), bytes));
        let expected = item.verify_single().is_ok();
        let decode = || Equation::decode(key, bytes, &Signature(signature));
        let check_alone = |was_key_cached| {
            decode().is_some_and(|equation| Equation { was_key_cached, ..equation }.is_satisfied())
        };
        let batch = decode().zip(decode()).map(|(first, second)| {
            Vec::from_iter(decode_valid_equations(&[1]).into_iter().chain([first, second]))
        });
        let batch_verdict = batch.is_some_and(|batch| Equation::is_sum_satisfied(&batch));
        assert_eq!(
            [check_alone(false), check_alone(true), batch_verdict],
            [expected; 3],
            "{signature:?}"
        );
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
        [r_bytes, s.to_bytes()].concat().try_into().unwrap()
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
            for byte_index in 0..64 {
                let (nonce, bytes) =
                    (Scalar::from_bytes_mod_order(random.random()), random.random::<[u8; 32]>());
                let r = EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[byte_index % 8];
                let mut signature = sign_with_nonce(key, secret, nonce, r.compress().0, &bytes);
                assert!(compare_verdicts(key, &bytes, signature));
                assert!(!compare_verdicts(key, &bytes[1..], signature));
                assert!(!compare_verdicts(key, &bytes, add_group_order(signature)));
                signature[byte_index] ^= 1 << random.random_range(0..8);
                assert!(!compare_verdicts(key, &bytes, signature));
            }
            // The identity as y = 1 with a negative zero, and as y = p + 1; a point of order 4 as y = p.
            for (first, middle, last) in [(1, 0, 0x80), (0xee, 0xff, 0x7f), (0xed, 0xff, 0xff)] {
                let mut r_bytes = [middle; 32];
                (r_bytes[0], r_bytes[31]) = (first, last);
                let signature = sign_with_nonce(key, secret, Scalar::ZERO, r_bytes, b"text");
                assert!(compare_verdicts(key, b"text", signature));
            }
        }
    }

    #[test]
    fn arbitrary_key_bytes_get_the_verdict_of_the_library() {
        let mut random = StdRng::seed_from_u64(2);
        let r_bytes = ED25519_BASEPOINT_POINT.compress().0;
        for _ in 0..64 {
            let key = PublicKey(random.random());
            let signature = sign_with_nonce(key, Scalar::ONE, Scalar::ONE, r_bytes, b"text");
            assert!(!compare_verdicts(key, b"text", signature));
        }
    }

    #[test]
    fn batch_names_the_first_invalid_signature_even_if_errors_cancel_in_a_plain_sum() {
        let seeds = [1, 1, 1, 2, 3, 3];
        assert_eq!(Equation::find_unsatisfied(&decode_valid_equations(&seeds)), None);
        for first in 0..seeds.len() {
            for second in first + 1..seeds.len() {
                let mut equations = decode_valid_equations(&seeds);
                equations[first].s += Scalar::ONE;
                equations[second].s -= Scalar::ONE;
                assert_eq!(Equation::find_unsatisfied(&equations), Some(first));
            }
        }
    }
}
