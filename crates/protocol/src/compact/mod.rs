//! The compact encoding in which nodes send and store blocks (docs/spec/storage-files.md).
//!
//! Nothing hashes or signs it. A block decodes without any other, and an entry from its offset alone.
//! Every item of a list takes at least one byte, and no reference expands to a list. So time and
//! memory are linear in the input. In a proposal the highest ratio is an origin's: 2 bytes become 48.

mod entry;
mod evidence;
mod primitives;

use std::io;

use borsh::{BorshDeserialize, de::EnumExt};
use bytes::Bytes;

pub use self::entry::CompactEntry;
use self::{
    entry::{read_entry, write_entry},
    evidence::{EvidenceReader, EvidenceWriter},
    primitives::{
        ReferenceReader, ReferenceWriter, read_list, read_number, write_number, write_value,
    },
};
use crate::{
    Block, BlockMetadata, Hash, HashedEntry, LaneId, NodeId, Payload, Proposal, ProposalHeader,
    Record, Term, get_encoded_size,
    limits::{MAX_BATCH_ITEMS, check_limit},
};

/// The format version, and a byte with which no canonical block starts: its lane would be above 32,767.
const PREFIX: [u8; 2] = [1, 0x80];
/// Replace the canonical tag of a proposal. Every other record is canonical.
const PROPOSAL_TAG: u8 = 0x80;
const LINKED_PROPOSAL_TAG: u8 = 0x81;
/// A signature, and the other fields at one byte each.
const MIN_PROPOSAL_BYTES: usize = 70;

#[derive(Debug)]
pub(crate) struct Encoding {
    pub bytes: Bytes,
    /// Where each entry starts in `bytes`.
    pub entry_offsets: Vec<u32>,
}

/// Whether `bytes` are in this encoding, and not in the canonical one that earlier releases stored.
pub(crate) fn is_compact(bytes: &[u8]) -> bool {
    bytes.starts_with(&PREFIX)
}

pub(crate) fn encode_block(block: &Block) -> Encoding {
    let (mut output, mut entry_offsets) = (Vec::with_capacity(get_encoded_size(block)), Vec::new());
    let (mut grants, mut evidence_writer) = (ReferenceWriter::default(), EvidenceWriter::default());
    let BlockMetadata { lane, height, term, time, registry_version, membership } = block.metadata;
    output.extend_from_slice(&PREFIX);
    for number in [lane.0.into(), height, term.0, time, registry_version, membership.into()] {
        write_number(&mut output, number);
    }
    write_number(&mut output, block.records.len() as u64);
    for record in &block.records {
        let Record::Proposal(Proposal { header, signature, entries, evidence }) = record else {
            write_value(&mut output, record);
            continue;
        };
        let ProposalHeader { scheduler, grant, sequence, registry_version, previous } = *header;
        match previous {
            None => output.push(PROPOSAL_TAG),
            Some(link) => write_value(&mut output, &(LINKED_PROPOSAL_TAG, link)),
        }
        grants.write_reference(&mut output, (scheduler, grant), write_value);
        write_number(&mut output, sequence);
        write_number(&mut output, registry_version);
        write_value(&mut output, signature);
        write_number(&mut output, entries.len() as u64);
        for entry in entries {
            entry_offsets.push(output.len() as u32);
            write_entry(&mut output, entry);
        }
        write_number(&mut output, evidence.len() as u64);
        evidence.iter().for_each(|evidence| evidence_writer.write_evidence(&mut output, evidence));
    }
    Encoding { bytes: output.into_boxed_slice().into(), entry_offsets }
}

/// Reverses [`encode_block`], except that the entries are not hashed yet. Payloads that are not
/// stored inline are views of `bytes`.
pub(crate) fn decode_block(bytes: Bytes) -> io::Result<(Block, Encoding)> {
    let input = &mut &bytes[PREFIX.len()..];
    let metadata = BlockMetadata {
        lane: LaneId(read_number(input)?),
        height: read_number(input)?,
        term: Term(read_number(input)?),
        time: read_number(input)?,
        registry_version: read_number(input)?,
        membership: read_number(input)?,
    };
    let record_count = read_number(input)?;
    check_limit("record count", record_count, MAX_BATCH_ITEMS).map_err(io::Error::other)?;
    let mut decoder = BlockDecoder {
        bytes: &bytes,
        entry_offsets: Vec::with_capacity(bytes.len().min(4 << 10) / entry::MIN_ENTRY_BYTES),
        grants: ReferenceReader::default(),
        evidence_reader: EvidenceReader::default(),
    };
    let records =
        read_list(input, record_count, MIN_PROPOSAL_BYTES, |input| decoder.read_record(input))?;
    if !input.is_empty() {
        return Err(io::Error::other(format!("{} bytes follow the last record", input.len())));
    }
    let entry_offsets = decoder.entry_offsets;
    Ok((Block { metadata, records }, Encoding { bytes, entry_offsets }))
}

struct BlockDecoder<'a> {
    bytes: &'a Bytes,
    entry_offsets: Vec<u32>,
    grants: ReferenceReader<(NodeId, Hash)>,
    evidence_reader: EvidenceReader,
}

impl BlockDecoder<'_> {
    fn read_record(&mut self, input: &mut &[u8]) -> io::Result<Record> {
        let previous = match u8::deserialize(input)? {
            PROPOSAL_TAG => None,
            LINKED_PROPOSAL_TAG => Some(BorshDeserialize::deserialize(input)?),
            0 => return Err(io::Error::other("a compact block has a canonical proposal")),
            tag => return Record::deserialize_variant(input, tag),
        };
        let (scheduler, grant) =
            self.grants.read_reference(input, BorshDeserialize::deserialize)?;
        let (sequence, registry_version) = (read_number(input)?, read_number(input)?);
        let header = ProposalHeader { scheduler, grant, sequence, registry_version, previous };
        let signature = BorshDeserialize::deserialize(input)?;
        let entry_count = read_number(input)?;
        let entries =
            read_list(input, entry_count, entry::MIN_ENTRY_BYTES, |input| self.read_entry(input))?;
        let evidence_count = read_number(input)?;
        let evidence = read_list(input, evidence_count, evidence::MIN_EVIDENCE_BYTES, |input| {
            self.evidence_reader.read_evidence(input)
        })?;
        Ok(Record::Proposal(Proposal { header, signature, entries, evidence }))
    }

    fn read_entry(&mut self, input: &mut &[u8]) -> io::Result<HashedEntry> {
        self.entry_offsets.push((self.bytes.len() - input.len()) as u32);
        let read_payload = |input: &mut &[u8], length: u32| {
            let payload = input.split_off(..length as usize).ok_or_else(|| {
                io::Error::other(format!("payload of {length} bytes is truncated"))
            })?;
            Ok(Payload::from_view(self.bytes, payload))
        };
        read_entry(input, read_payload).map(HashedEntry::new)
    }
}
