//! SHA-256 (FIPS 180-4) of sixteen short inputs at once, one in each 32-bit lane of AVX-512.
//!
//! The SHA instructions hash one input at a time, at the latency of their dependency chain.
//! See journal/cpu-per-message.md for the gain.

use std::{arch::x86_64::*, cell::Cell};

use borsh::BorshSerialize;
use bytemuck::cast;
use sha2::{Digest, Sha256};

use crate::{Domain, Hash, hash_value};

/// The number of inputs in one pass.
const LANE_COUNT: usize = 16;
/// A pass takes as long as this many inputs take one by one.
pub(crate) const MIN_INPUT_COUNT: usize = 5;
/// A pass takes as long as its longest input, so longer ones are hashed alone.
const MAX_INPUT_BYTES: usize = 6 * BLOCK_BYTES - MIN_PADDING_BYTES;

const BLOCK_BYTES: usize = 64;
const MIN_PADDING_BYTES: usize = 9;
const INITIAL_STATE: [u32; 8] = compute_root_fractions(2);
const ROUND_CONSTANTS: [u32; 64] = compute_root_fractions(3);

type Block = [u8; BLOCK_BYTES];

thread_local! {
    /// The padded inputs of one pass. It is reused, so that it stays in the CPU cache.
    static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Returns the first 32 fractional bits of the `degree`th roots of the first `N` primes.
const fn compute_root_fractions<const N: usize>(degree: u32) -> [u32; N] {
    let (mut fractions, mut count, mut number) = ([0; N], 0, 2_u128);
    while count < N {
        let mut divisor = 2;
        while number % divisor != 0 {
            divisor += 1;
        }
        if divisor == number {
            let (mut root, mut bit) = (0_u128, 1 << 36);
            while bit > 0 {
                if (root | bit).pow(degree) <= number << (32 * degree) {
                    root |= bit;
                }
                bit >>= 1;
            }
            fractions[count] = root as u32;
            count += 1;
        }
        number += 1;
    }
    fractions
}

/// Pads the input that takes the last `length` bytes of `buffer` and starts at a block boundary.
fn append_padding(buffer: &mut Vec<u8>, length: usize) {
    let end = (buffer.len() + MIN_PADDING_BYTES).next_multiple_of(BLOCK_BYTES);
    buffer.push(0x80);
    buffer.extend_from_slice(&[0; BLOCK_BYTES]);
    buffer.truncate(end - 8);
    buffer.extend_from_slice(&(8 * length as u64).to_be_bytes());
}

/// Exists only if the processor has the instructions that [`hash_lanes`] uses.
#[derive(Clone, Copy)]
pub(crate) struct SimdHasher(());

impl SimdHasher {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw"))
            .then_some(Self(()))
    }

    /// See [`crate::hash_values`].
    pub fn hash_values<T: BorshSerialize>(
        self,
        mut inputs: impl ExactSizeIterator<Item = (Domain, T)>,
    ) -> Vec<Hash> {
        // A Merkle level appends one more node.
        let mut hashes = Vec::with_capacity(inputs.len() + 1);
        let mut buffer = BUFFER.take();
        while inputs.len() >= MIN_INPUT_COUNT {
            // The index in `hashes`, and the start and end in `buffer`, of each lane's input.
            let (mut lanes, mut lane_count) = ([(0, 0, 0); LANE_COUNT], 0);
            while lane_count < LANE_COUNT
                && let Some((domain, value)) = inputs.next()
            {
                let start = buffer.len();
                (domain as u8, value)
                    .serialize(&mut buffer)
                    .expect("writing to a vector cannot fail");
                let length = buffer.len() - start;
                if length > MAX_INPUT_BYTES {
                    hashes.push(Hash(Sha256::digest(&buffer[start..]).into()));
                    buffer.truncate(start);
                    continue;
                }
                append_padding(&mut buffer, length);
                lanes[lane_count] = (hashes.len(), start, buffer.len());
                lane_count += 1;
                hashes.push(Hash::ZERO);
            }
            let digests =
                self.hash_padded(&lanes.map(|(_, start, end)| buffer[start..end].as_chunks().0));
            for ((index, ..), digest) in lanes[..lane_count].iter().zip(digests) {
                hashes[*index] = digest;
            }
            buffer.clear();
        }
        buffer.shrink_to(2 * LANE_COUNT * MAX_INPUT_BYTES);
        BUFFER.set(buffer);
        hashes.extend(inputs.map(|(domain, value)| hash_value(domain, &value)));
        hashes
    }

    /// Returns the digest of each padded input. That of an empty slice is meaningless.
    #[allow(unsafe_code)]
    fn hash_padded(self, inputs: &[&[Block]; LANE_COUNT]) -> [Hash; LANE_COUNT] {
        // SAFETY: `hash_lanes` is safe code, and `detect` has found the features that it enables.
        unsafe { hash_lanes(inputs) }
    }
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_lanes(inputs: &[&[Block]; LANE_COUNT]) -> [Hash; LANE_COUNT] {
    let mut state: [__m512i; 8] = INITIAL_STATE.map(|word| cast([word; LANE_COUNT]));
    let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
    for block_index in 0..inputs.iter().map(|blocks| blocks.len()).max().unwrap_or(0) {
        let mut active_lanes = 0;
        for (lane, blocks) in inputs.iter().enumerate() {
            if let Some(block) = blocks.get(block_index) {
                rows[lane] = swap_bytes(cast(*block));
                active_lanes |= 1 << lane;
            }
        }
        let increments = run_rounds(state, transpose_words(rows));
        for (word, increment) in state.iter_mut().zip(increments) {
            *word = _mm512_mask_add_epi32(*word, active_lanes, *word, increment);
        }
    }
    rows[..8].copy_from_slice(&state);
    let mut digests = [Hash::ZERO; LANE_COUNT];
    for (digest, row) in digests.iter_mut().zip(transpose_words(rows)) {
        digest.0 = cast(_mm512_castsi512_si256(swap_bytes(row)));
    }
    digests
}

/// Converts each word between big-endian and native order.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn swap_bytes(words: __m512i) -> __m512i {
    _mm512_shuffle_epi8(words, _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203))
}

/// Transposes a 16 by 16 matrix with four perfect shuffles.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_words(mut rows: [__m512i; 16]) -> [__m512i; 16] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    for _ in 0..4 {
        let previous = rows;
        for index in 0..8 {
            let (first, second) = (previous[index], previous[index + 8]);
            rows[2 * index] = _mm512_permutex2var_epi32(first, low, second);
            rows[2 * index + 1] = _mm512_permutex2var_epi32(first, high, second);
        }
    }
    rows
}

/// Returns the working variables after the 64 rounds of one block. Names are the standard's.
#[inline]
#[target_feature(enable = "avx512f")]
fn run_rounds(mut variables: [__m512i; 8], mut schedule: [__m512i; 16]) -> [__m512i; 8] {
    // Truth tables of three inputs.
    const PARITY: i32 = 0x96;
    const CHOICE: i32 = 0xca;
    const MAJORITY: i32 = 0xe8;
    macro_rules! sigma {
        ($word:expr, $first:literal, $second:literal, $third_operation:ident $third:literal) => {
            _mm512_ternarylogic_epi32::<PARITY>(
                _mm512_ror_epi32::<$first>($word),
                _mm512_ror_epi32::<$second>($word),
                $third_operation::<$third>($word),
            )
        };
    }
    let add = |left, right| _mm512_add_epi32(left, right);
    for (group_index, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        // Constant indexes keep `schedule` in registers.
        macro_rules! unroll_rounds {
            ($($index:literal)*) => {$(
                if group_index > 0 {
                    let sigma0 = sigma!(schedule[($index + 1) % 16], 7, 18, _mm512_srli_epi32 3);
                    let sigma1 = sigma!(schedule[($index + 14) % 16], 17, 19, _mm512_srli_epi32 10);
                    let words = add(schedule[$index], schedule[($index + 9) % 16]);
                    schedule[$index] = add(add(words, sigma0), sigma1);
                }
                let [a, b, c, d, e, f, g, h] = variables;
                let input = add(schedule[$index], _mm512_set1_epi32(constants[$index] as i32));
                let choice = _mm512_ternarylogic_epi32::<CHOICE>(e, f, g);
                let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
                let t1 = add(add(add(h, input), choice), sigma!(e, 6, 11, _mm512_ror_epi32 25));
                let t2 = add(sigma!(a, 2, 13, _mm512_ror_epi32 22), majority);
                variables = [add(t1, t2), a, b, c, add(d, t1), e, f, g];
            )*};
        }
        unroll_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    variables
}
