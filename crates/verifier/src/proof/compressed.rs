//! The compressed part of a proof file.

use std::io::{self, BufReader, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use flate2::{Compression, bufread::ZlibDecoder, write::ZlibEncoder};
use veract_protocol::{
    Error, LogPage, Result, encode, ensure,
    limits::{check_limit, deserialize_list},
};

use super::{Segment, segment::MAX_OBJECT_COUNT};

/// The largest encoded [`Segment`].
pub const MAX_EXPANDED_BYTES: u64 = 1_900_000_000;
/// Data may expand to this size plus [`MAX_RATIO`] times its own, so a small file costs little memory.
const BASE_EXPANDED_BYTES: u64 = 64 << 20;
const MAX_RATIO: u64 = 64;
/// Each entry of a valid log holds a distinct hash of 32 bytes, which does not compress. A decoded
/// entry takes several times its encoded size, so [`MAX_RATIO`] alone does not bound their memory.
const MIN_COMPRESSED_ENTRY_BYTES: usize = 30;
/// The encoded anchor and provenance of a fraud proof, which needs no provenance.
const MAX_FRAUD_TRAILER_BYTES: u64 = 16 << 20;

/// An encoded [`Segment`] in the zlib format, which browsers decompress without a library.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Compressed {
    pub expanded_size: u64,
    pub data: Vec<u8>,
}

impl Compressed {
    pub fn new(segment: &Segment) -> Result<Self> {
        let bytes = encode(segment);
        let expanded_size = bytes.len() as u64;
        check_limit("expanded segment size in bytes", expanded_size, MAX_EXPANDED_BYTES)?;
        let compress = |level| {
            let mut encoder = ZlibEncoder::new(Vec::new(), level);
            let data = encoder.write_all(&bytes).and_then(|()| encoder.finish());
            Self { expanded_size, data: data.expect("writing to a vector cannot fail") }
        };
        let compressed = compress(Compression::new(3));
        Ok(if expanded_size <= compressed.get_ratio_limit() {
            compressed
        } else {
            compress(Compression::none())
        })
    }

    /// Decompresses at most the declared size, which is checked against the limits first.
    pub fn expand(&self, max_expanded_bytes: u64) -> Result<Segment> {
        self.expand_within(max_expanded_bytes, u64::MAX)
    }

    /// Like [`Self::expand`], for the segment of a fraud proof.
    pub(super) fn expand_fraud_segment(&self, max_expanded_bytes: u64) -> Result<Segment> {
        self.expand_within(max_expanded_bytes, MAX_FRAUD_TRAILER_BYTES)
    }

    fn expand_within(&self, max_expanded_bytes: u64, max_trailer_bytes: u64) -> Result<Segment> {
        let size = self.expanded_size;
        check_limit(
            "expanded segment size in bytes",
            size,
            max_expanded_bytes.min(self.get_ratio_limit()),
        )?;
        let mut input = self.data.as_slice();
        let mut reader = BufReader::new(ZlibDecoder::new(&mut input)).take(size);
        let convert_error =
            |error: io::Error| Error::Malformed(format!("compressed segment is damaged: {error}"));
        let segment = self.read_segment(&mut reader, max_trailer_bytes).map_err(convert_error);
        if segment.is_err() && reader.limit() > 0 {
            return segment;
        }
        let is_at_end =
            reader.limit() == 0 && reader.into_inner().read(&mut [0]).map_err(convert_error)? == 0;
        ensure!(
            is_at_end && input.is_empty(),
            Malformed,
            "compressed segment does not expand to exactly its declared {size} bytes"
        );
        segment
    }

    /// Decodes a [`Segment`], and checks the size of each part before it reads that part.
    fn read_segment(
        &self,
        reader: &mut io::Take<impl Read>,
        max_trailer_bytes: u64,
    ) -> io::Result<Segment> {
        let objects = deserialize_list::<MAX_OBJECT_COUNT, _>(reader)?;
        let entry_count = u32::deserialize_reader(reader)? as usize;
        check_limit("entry count", entry_count, self.data.len() / MIN_COMPRESSED_ENTRY_BYTES)
            .map_err(io::Error::other)?;
        let entries = (0..entry_count).map(|_| BorshDeserialize::deserialize_reader(reader));
        let entries = entries.collect::<io::Result<_>>()?;
        check_limit("anchor and provenance size in bytes", reader.limit(), max_trailer_bytes)
            .map_err(io::Error::other)?;
        let (anchor, provenance, last_slot) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Segment { objects, log: LogPage { entries, anchor, provenance, last_slot } })
    }

    fn get_ratio_limit(&self) -> u64 {
        BASE_EXPANDED_BYTES + MAX_RATIO * self.data.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::testing::{TestNetwork, derive_key};
    use veract_protocol::{Entry, HashedEntry, Parameters, ProcessId, Provenance};

    use super::*;

    #[test]
    fn repeated_items_are_refused_before_they_are_decoded() {
        let mut network = TestNetwork::new(Parameters::default());
        let message = network.sign_message(&derive_key("owner"), ProcessId([0; 24]), b"");
        let mut entry = network.build_entry(message.into());
        let provenance = Provenance::new(&network.build_proposal(vec![entry.clone()]), &[0]);
        let expand_log = |log| {
            let compressed = Compressed::new(&Segment { objects: Vec::new(), log }).unwrap();
            compressed.expand_fraud_segment(MAX_EXPANDED_BYTES).map(drop)
        };
        let entries = vec![entry.clone().into_entry(); 50_000];
        let error = expand_log(LogPage { entries, ..LogPage::new(0) }).unwrap_err();
        assert!(error.to_string().contains("entry count is 50000"), "{error}");
        let provenance = vec![provenance; 200_000];
        let error = expand_log(LogPage { provenance, ..LogPage::new(0) }).unwrap_err();
        assert!(error.to_string().contains("provenance size in bytes"), "{error}");

        // No valid log compresses better than one whose entries differ only in their hashes.
        let build_next = |_| {
            let next = Entry { previous: entry.log_hash(), ..entry.clone().into_entry() };
            entry = HashedEntry::new(next.clone());
            next
        };
        let entries = (0..50_000).map(build_next).collect();
        assert_eq!(expand_log(LogPage { entries, ..LogPage::new(0) }), Ok(()));
    }
}
