//! The messages that reach a process before its spawn.
//!
//! A child's id is known as soon as its parent's slot has run, so another process's message can
//! overtake the spawn. No slot can tell such an id from one that will never have a process.

use std::sync::{Arc, OnceLock};

use borsh::BorshDeserialize;
use veract_protocol::{Hash, Payload, ProcessId, encode, hash_object};

const PAGE_TAG: u8 = b'M';
/// The encoded messages are split into objects of this size. Only the last may be shorter.
const PAGE_BYTES: usize = 64 << 10;
const MAX_MESSAGE_COUNT: usize = 4_096;
const MAX_BYTES: usize = 8 << 20;
/// One sender may use one part in this many of both limits.
const SENDER_SHARE_DIVISOR: usize = 4;
/// The encoded sender and payload length.
const HEADER_BYTES: usize = 28;

/// One object of the state: its tag and a part of the encoded messages.
#[derive(Clone)]
pub(crate) struct MessagePage {
    bytes: Vec<u8>,
    hash: OnceLock<Hash>,
}

impl MessagePage {
    /// Decodes the untrusted object `bytes`, whose hash is `hash`.
    pub fn from_bytes(hash: Hash, bytes: &[u8]) -> Option<Self> {
        let is_valid = (1..=PAGE_BYTES).contains(&bytes.strip_prefix(&[PAGE_TAG])?.len());
        is_valid.then(|| Self { bytes: bytes.to_vec(), hash: hash.into() })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.bytes.clone()
    }

    pub fn get_hash(&self) -> Hash {
        *self.hash.get_or_init(|| hash_object(&self.bytes))
    }

    fn count_free_bytes(&self) -> usize {
        1 + PAGE_BYTES - self.bytes.len()
    }
}

#[derive(Clone, Default)]
pub(crate) struct EarlyMessages {
    pages: Vec<Arc<MessagePage>>,
    /// The sender and encoded size of each message in `pages`.
    sizes: Vec<(ProcessId, usize)>,
}

impl EarlyMessages {
    /// Returns `None` unless the untrusted `pages` hold whole messages within the limits.
    pub fn from_pages(pages: Vec<Arc<MessagePage>>) -> Option<Self> {
        if pages.len() > MAX_BYTES / PAGE_BYTES
            || pages.iter().rev().skip(1).any(|page| page.count_free_bytes() > 0)
        {
            return None;
        }
        let messages = decode_messages(&pages)?.into_iter();
        let sizes = messages.map(|(sender, payload)| (sender, HEADER_BYTES + payload.len()));
        Some(Self { sizes: sizes.collect(), pages })
    }

    pub fn pages(&self) -> &[Arc<MessagePage>] {
        &self.pages
    }

    pub fn estimate_bytes(&self) -> usize {
        let free_bytes = self.pages.last().map_or(0, |page| page.count_free_bytes());
        self.pages.len() * PAGE_BYTES - free_bytes + 2 * size_of_val(self.sizes.as_slice())
    }

    pub fn has_capacity(&self, sender: ProcessId, payload: &[u8]) -> bool {
        let is_within_share = |divisor, sender: Option<ProcessId>| {
            let sizes = self.sizes.iter().filter(|item| sender.is_none_or(|id| id == item.0));
            sizes.clone().count() < MAX_MESSAGE_COUNT / divisor
                && sizes.map(|item| item.1).sum::<usize>() + HEADER_BYTES + payload.len()
                    <= MAX_BYTES / divisor
        };
        is_within_share(1, None) && is_within_share(SENDER_SHARE_DIVISOR, Some(sender))
    }

    pub fn push_message(&mut self, sender: ProcessId, payload: &Payload) {
        let encoded = encode(&(sender, payload));
        self.sizes.push((sender, encoded.len()));
        let mut remaining = encoded.as_slice();
        while !remaining.is_empty() {
            let Some(page) = self.pages.last_mut().filter(|page| page.count_free_bytes() > 0)
            else {
                self.pages
                    .push(MessagePage { bytes: vec![PAGE_TAG], hash: OnceLock::new() }.into());
                continue;
            };
            let page = Arc::make_mut(page);
            let (part, rest) = remaining.split_at(remaining.len().min(page.count_free_bytes()));
            remaining = rest;
            page.hash.take();
            page.bytes.reserve_exact(part.len());
            page.bytes.extend_from_slice(part);
        }
    }

    /// Returns each message's sender and payload, in the order of their slots.
    pub fn list_messages(&self) -> Vec<(ProcessId, Payload)> {
        decode_messages(&self.pages).expect("the pages hold whole messages")
    }
}

fn decode_messages(pages: &[Arc<MessagePage>]) -> Option<Vec<(ProcessId, Payload)>> {
    let bytes = Vec::from_iter(pages.iter().map(|page| &page.bytes[1..])).concat();
    let (mut remaining, mut messages) = (bytes.as_slice(), Vec::new());
    while !remaining.is_empty() && messages.len() < MAX_MESSAGE_COUNT {
        messages.push(BorshDeserialize::deserialize(&mut remaining).ok()?);
    }
    remaining.is_empty().then_some(messages)
}
