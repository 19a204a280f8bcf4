//! Checks that pauses lose, repeat and reorder no message, and keep each from the old code.

use foldhash::HashMap;

use super::{Violations, require};
use crate::history::UpgradeHistory;

pub(super) fn check_upgrades(history: &UpgradeHistory, violations: &Violations) {
    let mut messages = history.messages.clone();
    messages.sort_by_key(|message| message.source_slot);
    let expected = Vec::from_iter(messages.iter().map(|message| message.index));
    let actual = Vec::from_iter(history.executions.iter().map(|(_, index)| *index));
    let position = expected.iter().zip(&actual).take_while(|(left, right)| left == right).count();
    require!(
        violations,
        P4,
        actual == expected,
        "execution {position} of the upgraded process is {:?}, expected message {:?}",
        history.executions.get(position),
        expected.get(position)
    );
    let slots: HashMap<_, _> =
        history.executions.iter().map(|(slot, index)| (*index, *slot)).collect();
    for message in &messages {
        let upgrade = history.upgrades.iter().rfind(|upgrade| upgrade.paused_at < message.sent_at);
        let slot = slots.get(&message.index);
        require!(
            violations,
            Pause,
            upgrade.zip(slot).is_none_or(|(upgrade, slot)| *slot > upgrade.slot),
            "{message:?} ran the old code in slot {slot:?}, despite {upgrade:?}"
        );
    }
}
