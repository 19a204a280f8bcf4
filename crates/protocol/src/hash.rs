//! Domain-separated SHA-256.

use std::io;

use borsh::BorshSerialize;
use sha2::{Digest, Sha256, block_api::compress256};

use crate::encoding::define_byte_array;

define_byte_array!(
    /// A SHA-256 digest.
    Hash, 32, "a hash"
);

impl Hash {
    /// The root of an empty tree. No known input hashes to it.
    pub const ZERO: Self = Self([0; 32]);
}

/// The first byte of every hashed input. A digest of one kind is never accepted as another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Domain {
    Genesis = 0,
    MerkleNode = 1,
    Object = 2,
    ProcessId = 3,
    ClientMessage = 4,
    Delivery = 5,
    Timer = 6,
    LogStart = 7,
    LogLink = 8,
    Proposal = 9,
    ProposalRecord = 10,
    Evidence = 11,
    Record = 12,
    ShardDigest = 13,
    Block = 14,
    Vote = 15,
    Attestation = 16,
    ExecutionResultV1 = 17,
    StateAnswer = 18,
    Checkpoint = 20,
    Cursor = 21,
    AdministratorCommand = 22,
    // Tags 19 and 33 were those of dry runs of versions 1 and 2.
    ExecutionResult = 32,
    Origin = 34,
    OriginDenial = 35,
    FeedPage = 36,
    SlotDenial = 37,
    DryRun = 38,
    LaneReport = 40,
    ProcessList = 41,
    PolicyCommand = 80,
    ModuleUpload = 81,
    PolicyConfirmation = 82,
    TransferAcceptance = 83,
    ArchiveClaim = 90,
    BatchHeader = 100,
    BatchContent = 101,
}

const BLOCK_BYTES: usize = 64;
/// SHA-256 pads an input with one byte, zeros, and its length in bits.
const MIN_PADDING_BYTES: usize = 1 + size_of::<u64>();
const BUFFER_BYTES: usize = 5 * BLOCK_BYTES;
/// The initial hash value of FIPS 180-4, section 5.3.3.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// Collects short fields before it hashes them, so that writing one is an inlined copy.
struct HashWriter {
    /// While this is `None`, `buffer` holds the whole input, followed by zeros.
    hasher: Option<Sha256>,
    buffer: [u8; BUFFER_BYTES],
    length: usize,
}

impl HashWriter {
    #[inline(never)]
    fn write_unbuffered(&mut self, bytes: &[u8]) {
        let hasher = self.hasher.get_or_insert_default();
        hasher.update(&self.buffer[..std::mem::take(&mut self.length)]);
        hasher.update(bytes);
    }

    /// Pads a short input in place, which saves the copies and calls of an incremental hasher.
    fn finish_hash(&mut self) -> Hash {
        let padded_length = (self.length + MIN_PADDING_BYTES).next_multiple_of(BLOCK_BYTES);
        let padded = self.buffer.get_mut(..padded_length).filter(|_| self.hasher.is_none());
        let Some(padded) = padded else {
            let hasher = self.hasher.take().unwrap_or_default();
            return Hash(hasher.chain_update(&self.buffer[..self.length]).finalize().into());
        };
        padded[self.length] = 0x80;
        padded[padded_length - size_of::<u64>()..]
            .copy_from_slice(&(8 * self.length as u64).to_be_bytes());
        let (mut state, mut digest) = (INITIAL_STATE, Hash::ZERO);
        compress256(&mut state, padded.as_chunks().0);
        digest.0.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
        digest
    }
}

impl io::Write for HashWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self.buffer.get_mut(self.length..self.length + bytes.len()) {
            Some(destination) => {
                destination.copy_from_slice(bytes);
                self.length += bytes.len();
            }
            None => self.write_unbuffered(bytes),
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns `SHA-256(domain || encode(value))`.
pub fn hash_value<T: BorshSerialize + ?Sized>(domain: Domain, value: &T) -> Hash {
    let mut writer = HashWriter { hasher: None, buffer: [0; _], length: 0 };
    (domain as u8, value).serialize(&mut writer).expect("writing to a hasher cannot fail");
    writer.finish_hash()
}

/// Returns the content address of a module, fraud proof, query or state object.
pub fn hash_object(bytes: &[u8]) -> Hash {
    Hash(Sha256::new_with_prefix([Domain::Object as u8]).chain_update(bytes).finalize().into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn hash_of_a_value_equals_that_of_its_encoding_at_every_length() {
        for length in 0..3 * BUFFER_BYTES {
            let bytes = Vec::from_iter((0..length).map(|index| index as u8 | 1));
            let fields = Vec::from_iter(bytes.iter().map(|byte| [*byte]));
            let expected = hash_object(&encode(&bytes));
            assert_eq!(hash_value(Domain::Object, &bytes), expected, "one write of {length} bytes");
            assert_eq!(hash_value(Domain::Object, &fields), expected, "{length} writes");
        }
    }
}
