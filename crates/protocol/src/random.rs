//! Secrets and nonces, from the operating system.
//!
//! `fork` copies a generator in memory, such as that of `rand::random`, so all forked processes would
//! get the same values. Use that one only for jitter and load balancing.

use rand::Rng;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;

/// Overwrites `bytes` with one system call. Panics if the operating system has no generator.
pub fn fill_random_bytes(bytes: &mut [u8]) {
    UnwrapErr(SysRng).fill_bytes(bytes);
}

pub fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    fill_random_bytes(&mut bytes);
    bytes
}

pub fn generate_nonce() -> u64 {
    u64::from_le_bytes(generate_random_bytes())
}
