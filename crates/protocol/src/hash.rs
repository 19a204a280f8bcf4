//! Domain-separated SHA-256.

use std::io;

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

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
    PolicyCommand = 80,
    ModuleUpload = 81,
    PolicyConfirmation = 82,
    ArchiveClaim = 90,
    BatchHeader = 100,
    BatchContent = 101,
}

/// Collects short fields before it hashes them, so that writing one is an inlined copy.
struct HashWriter {
    hasher: Sha256,
    buffer: [u8; 256],
    length: usize,
}

impl HashWriter {
    #[inline(never)]
    fn write_unbuffered(&mut self, bytes: &[u8]) {
        self.hasher.update(&self.buffer[..std::mem::take(&mut self.length)]);
        self.hasher.update(bytes);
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
    let mut writer = HashWriter { hasher: Sha256::new(), buffer: [0; _], length: 0 };
    (domain as u8, value).serialize(&mut writer).expect("writing to a hasher cannot fail");
    Hash(writer.hasher.chain_update(&writer.buffer[..writer.length]).finalize().into())
}

/// Returns the content address of a module, fraud proof, query or state object.
pub fn hash_object(bytes: &[u8]) -> Hash {
    Hash(Sha256::new_with_prefix([Domain::Object as u8]).chain_update(bytes).finalize().into())
}
