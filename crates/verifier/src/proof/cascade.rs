//! Cascade bundles: all that an offline verifier needs to follow a message to its last descendant.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use serde::Serialize;
use veract_protocol::{
    MessageId, ProcessId, Slot, ensure,
    limits::{check_limit, deserialize_list},
};

use super::{Bundle, Context, TrustedState, bundle::ReplayedMessage};
use crate::{
    CascadeReport, Cursor, Error, Evidence, Level, MAX_CASCADE_MESSAGES, RefutedMessages, Result,
    VerifiedMessage, Verifier, error::build_invalid_proof,
};

/// Each costs the restoration of a state, and possibly the compilation of a module.
pub const MAX_CASCADE_BUNDLES: usize = 4_096;

/// Claims that `messages` are exactly the first of them and its descendants.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CascadeBundle {
    #[borsh(deserialize_with = "deserialize_list::<MAX_CASCADE_MESSAGES, _>")]
    pub messages: Vec<MessageId>,
    /// Together they replay the slot of every message.
    #[borsh(deserialize_with = "deserialize_list::<MAX_CASCADE_BUNDLES, _>")]
    pub bundles: Vec<Bundle>,
}

#[derive(Clone, Debug, Serialize, PartialEq, Eq)]
pub struct CascadeVerdict {
    #[serde(flatten)]
    pub report: CascadeReport,
    /// The start of each replay that does not begin at slot 1.
    pub trusted_states: Vec<TrustedState>,
    /// Those that the file proves in the log of the first message, up to its slot.
    #[serde(flatten)]
    pub refuted: Option<RefutedMessages>,
    /// About the first message.
    #[serde(skip)]
    pub evidence: Evidence,
    /// The last slot of each bundle.
    #[serde(skip)]
    pub positions: Vec<(ProcessId, Cursor)>,
}

impl CascadeBundle {
    /// The limits of `context` apply to all bundles together.
    pub(super) fn verify(&self, mut context: Context) -> Result<CascadeVerdict> {
        let sizes = self.bundles.iter().map(|bundle| bundle.segment.expanded_size);
        let expanded_bytes = sizes.fold(0, u64::saturating_add);
        check_limit(
            "expanded size of all segments in bytes",
            expanded_bytes,
            context.max_expanded_bytes,
        )?;
        let first_id = *self
            .messages
            .first()
            .ok_or_else(|| build_invalid_proof("the cascade has no message"))?;
        let expected_ids = HashSet::from_iter(self.messages.iter().copied());
        let (mut replayed, mut trusted_states, mut evidence) =
            (HashMap::default(), Vec::new(), None);
        let (mut positions, mut refuted) = (Vec::new(), None);
        for bundle in &self.bundles {
            let replay = bundle.verify_messages(context, &expected_ids, Some(first_id))?;
            if let (None, Some(first)) = (&evidence, &replay.evidence) {
                refuted = replay.verify_refutations(context, first.entry.slot)?;
            }
            context.spend_fuel(replay.fuel_used)?;
            evidence = evidence.or(replay.evidence);
            positions.push(replay.verdict.get_position());
            trusted_states.extend(replay.verdict.trusted_state);
            replayed.extend(
                replay.messages.into_iter().map(|message| (message.summary.message_id, message)),
            );
        }
        let messages = link_messages(first_id, replayed)?;
        ensure!(
            messages.len() == self.messages.len(),
            InvalidProof,
            "the file lists {} messages, and the cascade has {}",
            self.messages.len(),
            messages.len()
        );
        let level = if trusted_states.is_empty() { Level::Full } else { Level::Segment };
        let report = CascadeReport { level, messages, pending: Vec::new() };
        let evidence = evidence.expect("the first message was replayed");
        Ok(CascadeVerdict { report, trusted_states, refuted, evidence, positions })
    }
}

/// Follows the replayed outboxes from `first_id`. A message id covers the whole message, so finding
/// it in a certified log proves that what was sent is what was scheduled.
fn link_messages(
    first_id: MessageId,
    mut replayed: HashMap<MessageId, ReplayedMessage>,
) -> Result<Vec<VerifiedMessage>> {
    let (mut messages, mut queue) = (Vec::new(), VecDeque::from([(first_id, None, 1)]));
    while let Some((id, parent, depth)) = queue.pop_front() {
        let ReplayedMessage { summary, children } = replayed
            .remove(&id)
            .ok_or_else(|| build_invalid_proof(format!("the file does not replay message {id}")))?;
        queue.extend(children.into_iter().map(|child| (child, Some(id), depth + 1)));
        messages.push(VerifiedMessage { parent, depth, ..summary });
    }
    messages.sort_by_key(|message| (message.depth, message.timestamp, message.slot));
    Ok(messages)
}

impl Verifier<'_> {
    /// Builds and verifies the file for `messages`: the first, and all its descendants.
    pub fn export_cascade(
        &self,
        messages: &[(MessageId, ProcessId, Slot)],
        level: Level,
    ) -> Result<(CascadeBundle, CascadeVerdict)> {
        let mut slots = BTreeMap::<ProcessId, Vec<Slot>>::new();
        messages
            .iter()
            .for_each(|(_, process, slot)| slots.entry(*process).or_default().push(*slot));
        check_limit("process count of the cascade", slots.len(), MAX_CASCADE_BUNDLES)
            .map_err(Error::Source)?;
        let (mut bundles, mut file_bytes, mut fuel) = (Vec::new(), 0, 0_u64);
        for (process, mut slots) in slots {
            slots.sort_unstable();
            for (bundle, replay) in self.export_slots(process, &slots, level)? {
                (file_bytes, fuel) = (
                    file_bytes + bundle.segment.data.len() as u64,
                    fuel.saturating_add(replay.fuel_used),
                );
                check_limit(
                    "size of all segments in bytes",
                    file_bytes,
                    2 * self.export_limits.max_log_bytes,
                )
                .and(check_limit("fuel used by the replay", fuel, self.export_limits.max_fuel))
                .and(check_limit("bundle count", bundles.len() + 1, MAX_CASCADE_BUNDLES))
                .map_err(Error::Source)?;
                bundles.push(bundle);
            }
        }
        let cascade =
            CascadeBundle { messages: messages.iter().map(|(id, ..)| *id).collect(), bundles };
        let verdict = self.with_proof_context(|context| cascade.verify(context))?;
        Ok((cascade, verdict))
    }
}
