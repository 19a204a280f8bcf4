//! Ed25519 verification under ZIP-215, by `ed25519-zebra`. The tests pin the rules that stored logs rely on.

use ed25519_zebra::batch::{Item, Verifier};
use rand::{SeedableRng, rngs::StdRng};

use crate::{PublicKey, Signature, generate_random_bytes};

/// The equation `[8]([s]B - [k]A - R) = 0` of one signature.
pub(crate) struct Equation(Item);

impl Equation {
    pub fn new(key: PublicKey, signed_bytes: &[u8], signature: &Signature) -> Self {
        Self((key.0.into(), signature.0.into(), signed_bytes).into())
    }

    /// Returns the index of the first of `equations` that does not hold. One holds only if `A` and
    /// `R` are points, and `s` is below the group order.
    pub fn find_unsatisfied(equations: &[Self]) -> Option<usize> {
        if equations.len() > 1 && Self::is_sum_satisfied(equations) {
            return None;
        }
        equations.iter().position(|equation| !equation.is_satisfied())
    }

    fn is_satisfied(&self) -> bool {
        self.0.clone().verify_single().is_ok()
    }

    /// Checks a sum of `equations` with random weights. The cofactor makes that equivalent to checking each.
    fn is_sum_satisfied(equations: &[Self]) -> bool {
        let mut verifier = Verifier::new();
        equations.iter().for_each(|equation| verifier.queue(equation.0.clone()));
        verifier.verify(StdRng::from_seed(generate_random_bytes())).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{
        EdwardsPoint, Scalar,
        constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
    };
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use sha2::{Digest, Sha512};

    use super::*;
    use crate::SecretKey;

    /// Returns the equation of a valid signature after `error` is added to its `s`.
    fn build_equation(seed: u8, error: Scalar) -> Equation {
        let key = SecretKey::from_seed([seed; 32]);
        let mut signature = key.sign_bytes(b"text");
        let s = Scalar::from_bytes_mod_order(signature.0[32..].try_into().unwrap()) + error;
        signature.0[32..].copy_from_slice(s.as_bytes());
        Equation::new(key.public_key(), b"text", &signature)
    }

    /// Returns the verdict on which a single check and a batch agree.
    fn compare_verdicts(key: PublicKey, bytes: &[u8], signature: [u8; 64]) -> bool {
        let build = || Equation::new(key, bytes, &Signature(signature));
        let verdict = build().is_satisfied();
        let batch = [build_equation(1, Scalar::ZERO), build(), build()];
        assert_eq!(Equation::is_sum_satisfied(&batch), verdict, "{signature:?}");
        verdict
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
    fn verdicts_follow_zip215_for_torsion_non_canonical_encodings_and_flipped_bits() {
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
    fn arbitrary_key_bytes_are_refused() {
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
        let build_valid_equations = || seeds.map(|seed| build_equation(seed, Scalar::ZERO));
        assert_eq!(Equation::find_unsatisfied(&build_valid_equations()), None);
        for first in 0..seeds.len() {
            for second in first + 1..seeds.len() {
                let mut equations = build_valid_equations();
                equations[first] = build_equation(seeds[first], Scalar::ONE);
                equations[second] = build_equation(seeds[second], -Scalar::ONE);
                assert_eq!(Equation::find_unsatisfied(&equations), Some(first));
            }
        }
    }
}
