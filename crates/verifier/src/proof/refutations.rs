//! The object of a bundle's segment that proves which of the process's messages are refuted.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use veract_protocol::{
    Bytes, LogPage, ProcessId, Slot, decode, encode, ensure, get_encoded_size,
    limits::{check_limit, deserialize_list},
};

use super::{
    Bundle, Compressed, Context, MAX_CASCADE_BUNDLES, MAX_EXPANDED_BYTES, Proof, Segment, Verdict,
    bundle::is_too_large,
};
use crate::{
    Error, Level, LogDetail, RefutedMessage, RefutedMessages, Result, Verifier,
    deferred_copies::{DeferredCopies, get_copied_slot},
    refuted_messages::extend_verdicts,
};

/// The tag and version of the object.
const PREFIX: [u8; 2] = [b'F', 1];
/// That of an object with a deferred copy. A verifier that knows only [`PREFIX`] ignores it.
const PREFIX_WITH_COPIES: [u8; 2] = [b'F', 2];
/// A decoded entry takes several times its encoded size.
const MAX_OBJECT_BYTES: usize = 64 << 20;
const MAX_PAGE_COUNT: usize = 4_096;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refutations {
    /// The disputed entries and their deferred copies in slot order, with provenance.
    #[borsh(deserialize_with = "deserialize_list::<MAX_PAGE_COUNT, _>")]
    pub pages: Vec<LogPage>,
    /// They replay the senders of those entries from slot 1.
    #[borsh(deserialize_with = "deserialize_list::<MAX_CASCADE_BUNDLES, _>")]
    pub sources: Vec<Bundle>,
}

pub(super) fn find_refutations(segment: &Segment) -> Option<Bytes> {
    let has_prefix =
        |object: &&Bytes| object.starts_with(&PREFIX) || object.starts_with(&PREFIX_WITH_COPIES);
    segment.objects.iter().find(has_prefix).cloned()
}

impl Refutations {
    pub fn from_object(object: &[u8]) -> Result<Self> {
        check_limit("size of the refutations in bytes", object.len(), MAX_OBJECT_BYTES)?;
        Ok(decode::<([u8; 2], Self)>(object)?.1)
    }

    pub fn to_object(&self) -> Bytes {
        let mut entries = self.pages.iter().flat_map(|page| &page.entries);
        let has_copy = entries.any(|entry| get_copied_slot(&entry.message).is_some());
        encode(&(if has_copy { PREFIX_WITH_COPIES } else { PREFIX }, self)).into()
    }

    /// Returns the messages of `process` up to `last_slot` that this refutes.
    pub(super) fn verify(
        self,
        mut context: Context,
        (process, last_slot): (ProcessId, Slot),
    ) -> Result<RefutedMessages> {
        let (mut disputed, mut previous_slot) = (Vec::new(), 0);
        let (mut copies, mut listed_slots) = (DeferredCopies::default(), BTreeSet::new());
        for page in self.pages {
            let first_slot = page.entries.first().map_or(0, |entry| entry.slot);
            ensure!(previous_slot < first_slot, InvalidProof, "the refutations are out of order");
            let attesters = page.list_attesters();
            let entries = page.verify(context.registry, process, first_slot, true)?;
            for (entry, attesters) in entries.iter().zip(attesters) {
                let is_copy =
                    copies.add_entry(entry).is_some_and(|slot| listed_slots.contains(&slot));
                ensure!(
                    entry.slot <= last_slot
                        && (is_copy || context.registry.is_disputed(&entry.message, &attesters)),
                    InvalidProof,
                    "slot {} holds no disputed message up to slot {last_slot}",
                    entry.slot
                );
                disputed.extend(RefutedMessage::from_entry(entry, attesters).filter(|_| !is_copy));
                listed_slots.insert(entry.slot);
                previous_slot = entry.slot;
            }
        }
        let sizes = self.sources.iter().map(|bundle| bundle.segment.expanded_size);
        check_limit(
            "expanded size of the sources' segments in bytes",
            sizes.fold(0, u64::saturating_add),
            context.max_expanded_bytes,
        )?;
        let message_ids = HashSet::from_iter(disputed.iter().map(|message| message.message_id));
        let mut unreplayed = BTreeSet::from_iter(
            disputed.iter().map(|message| (message.source, message.source_slot)),
        );
        for bundle in &self.sources {
            let replay = bundle.verify_messages(context, &message_ids, None)?;
            context.spend_fuel(replay.fuel_used)?;
            if let Some(sent_id) = replay.sent_ids.first() {
                let cause = format!("the replay of its source sends the refuted message {sent_id}");
                return Err(crate::error::build_invalid_proof(cause));
            }
            // The file's writer may have chosen a false checkpoint.
            if replay.verdict.start_slot == 0 {
                let replayed = (bundle.process, 1)..=(bundle.process, bundle.slot);
                unreplayed.extract_if(replayed, |_| true).for_each(drop);
            }
        }
        let (undecided, mut refuted): (Vec<_>, Vec<_>) = (disputed.into_iter())
            .partition(|message| unreplayed.contains(&(message.source, message.source_slot)));
        let mut disputed_slots = undecided.iter().map(|message| message.slot).collect();
        extend_verdicts(copies, &mut refuted, &mut disputed_slots);
        Ok(RefutedMessages::new(refuted, disputed_slots, Vec::new()))
    }
}

impl Verifier<'_> {
    /// Adds to an exported bundle or cascade the refuted messages among the last `max_slot_count` slots
    /// up to its [subject](Verdict::get_subject), and updates `verdict`. It changes neither if it fails.
    pub fn add_refutations(
        &self,
        (proof, verdict): (&mut Proof, &mut Verdict),
        level: Level,
        max_slot_count: u64,
    ) -> Result<()> {
        let Some((process, slot)) = verdict.get_subject() else { return Ok(()) };
        let slots = slot.saturating_sub(max_slot_count) + 1..=slot;
        let refuted = self.find_refuted_with_originals(process, slots, level, false)?;
        let bundles = proof.get_bundles_mut();
        let bundle =
            bundles.iter_mut().find(|other| other.process == process && other.slot >= slot);
        let Some(bundle) = bundle.filter(|_| !refuted.refuted_slots.is_empty()) else {
            return Ok(());
        };
        let object = self.build_refutations(process, refuted)?.to_object();
        let verify =
            |context: Context| Refutations::from_object(&object)?.verify(context, (process, slot));
        let proven = self.with_proof_context(verify)?;
        let mut segment = bundle.segment.expand(MAX_EXPANDED_BYTES)?;
        segment.objects.push(object);
        bundle.segment = Compressed::new(&segment).map_err(Error::Source)?;
        verdict.replace_refuted(Some(proven));
        Ok(())
    }

    /// Leaves out the sources that exceed a limit, whose messages the file then only disputes.
    fn build_refutations(
        &self,
        process: ProcessId,
        RefutedMessages { refuted_slots, refuted_messages, .. }: RefutedMessages,
    ) -> Result<Refutations> {
        let mut refutations = Refutations::default();
        let mut size = refutations.to_object().len();
        for run in refuted_slots.chunk_by(|left, right| left + 1 == *right) {
            let mut slots = run[0]..run[run.len() - 1] + 1;
            while !slots.is_empty() {
                let page = self.fetch_page(process, &slots, LogDetail::Provenance)?;
                ensure!(
                    !page.entries.is_empty(),
                    InvalidProof,
                    "the log ends before slot {}",
                    slots.start
                );
                slots.start += page.entries.len() as u64;
                size += get_encoded_size(&page);
                refutations.pages.push(page);
                check_limit(
                    "page count of the refutations",
                    refutations.pages.len(),
                    MAX_PAGE_COUNT,
                )
                .and(check_limit("size of the refutations in bytes", size, MAX_OBJECT_BYTES))
                .map_err(Error::Source)?;
            }
        }
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        for message in refuted_messages {
            sources.entry(message.source).or_default().push(message);
        }
        for (source, messages) in sources {
            for run in self.group_source_slots(source, &messages, Level::Full)? {
                let bundles = self.export_slots(source, &run, Level::Full);
                if is_too_large(&bundles) {
                    continue;
                }
                for (bundle, _) in bundles? {
                    size += get_encoded_size(&bundle);
                    if size > MAX_OBJECT_BYTES || refutations.sources.len() == MAX_CASCADE_BUNDLES {
                        return Ok(refutations);
                    }
                    refutations.sources.push(bundle);
                }
            }
        }
        Ok(refutations)
    }
}
