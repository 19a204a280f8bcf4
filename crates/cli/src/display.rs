//! Text forms of payloads, outcomes and cascades.

use std::time::{Duration, UNIX_EPOCH};

use veract_client::{Cascade, CascadeMessage};
use veract_gateway::view::decode_text;
use veract_protocol::{FiredTimer, Outcome, ProcessEvent, Status, Timestamp};
use veract_verifier::{CodeHistory, Excerpt, SlotEffects};

use crate::output::escape_invisible_text;

/// The last second of the year 9999, beyond which a time has no date.
const MAX_TIMESTAMP: Timestamp = 253_402_300_799_000_000;
const MAX_EXCERPT_CHARACTERS: usize = 100;
/// Deeper branches are not indented further, so that the output stays linear in the message count.
const MAX_INDENT_BYTES: usize = 120;

/// Returns `count` and `noun`, whose plural has the suffix `s`.
pub fn format_count(count: impl Into<usize>, noun: &str) -> String {
    match count.into() {
        1 => format!("1 {noun}"),
        count => format!("{count} {noun}s"),
    }
}

/// Returns all of `bytes`: as text if they are, and else in hexadecimal.
pub fn format_bytes(bytes: &[u8]) -> String {
    decode_text(bytes).map_or_else(|| format!("0x{}", hex::encode(bytes)), str::to_owned)
}

/// Returns the start of `bytes` on one line.
pub fn format_excerpt(bytes: &[u8]) -> String {
    shorten_text(format_bytes(bytes).replace('\\', r"\\"), bytes.len())
}

/// Like [`format_excerpt`], for bytes of which only the start is known.
pub fn format_partial_bytes(excerpt: &Excerpt) -> String {
    shorten_text(format_bytes(&excerpt.bytes).replace('\\', r"\\"), excerpt.size)
}

/// Like [`format_excerpt`], for JSON or other `text` whose backslashes are already escaped.
pub fn format_quoted_excerpt(text: &str) -> String {
    shorten_text(text.to_owned(), text.len())
}

fn shorten_text(text: String, byte_count: usize) -> String {
    match text.char_indices().nth(MAX_EXCERPT_CHARACTERS) {
        Some((end, _)) => {
            format!("{}... ({byte_count} bytes)", escape_invisible_text(&text[..end]))
        }
        None => escape_invisible_text(&text),
    }
}

pub fn format_time(timestamp: Timestamp) -> String {
    if timestamp > MAX_TIMESTAMP {
        return format!("{timestamp} microseconds after 1970");
    }
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(timestamp));
    time.to_string().replace('T', " ").replace('Z', " UTC")
}

pub fn format_status(status: Status) -> String {
    serde_json::json!(status).as_str().unwrap_or_default().to_owned()
}

/// Returns the status and the start of the output, or all of a failure's text, on one line.
pub fn format_outcome(outcome: &Outcome) -> String {
    match &outcome.output[..] {
        [] => format_status(outcome.status),
        output if outcome.status == Status::Success => {
            format!("{}: {}", format_status(outcome.status), format_excerpt(output))
        }
        // The reason of a panic follows its location.
        output => {
            format!(
                "{}: {}",
                format_status(outcome.status),
                escape_invisible_text(&format_bytes(output))
            )
        }
    }
}

/// Returns the outcomes and events of one slot on one line.
pub fn format_effects(outcome: &Outcome, timers: &[FiredTimer], events: &[ProcessEvent]) -> String {
    let timers = timers.iter().map(|timer| format!("  [timer {}]", format_outcome(&timer.outcome)));
    let events = (events.iter()).map(|event| {
        format!("  [event {}: {}]", escape_invisible_text(&event.tag), format_excerpt(&event.data))
    });
    [format_outcome(outcome)].into_iter().chain(timers).chain(events).collect()
}

/// Returns one line for each timer and event of a replayed slot. Each starts with a line break.
pub fn format_replayed_effects(effects: &SlotEffects) -> String {
    let timers = effects.timers.iter().map(|timer| {
        format!(
            "\ntimer       {}: {}",
            format_status(timer.status),
            escape_invisible_text(&timer.output)
        )
    });
    let events = (effects.events.iter()).map(|event| {
        format!(
            "\nevent       {}: {}",
            escape_invisible_text(&event.tag),
            escape_invisible_text(&event.data)
        )
    });
    timers.chain(events).collect()
}

/// Returns one line for each upgrade, and for the controller or retirement. Each starts with a line break.
pub fn format_code_history(code: &CodeHistory) -> String {
    let upgrades = code.upgrades.iter().map(|upgrade| {
        format!(
            "\nupgrade     at slot {} from module {} to {}",
            upgrade.slot, upgrade.previous_module, upgrade.module
        )
    });
    let controller = code.controller.map(|controller| format!("\ncontroller  {controller}"));
    upgrades.chain(controller).chain(code.is_retired.then(|| "\nretired".to_owned())).collect()
}

/// Returns `cascade` as a tree of process ids, slots and outcomes, with a summary.
pub fn format_cascade(cascade: &Cascade) -> String {
    let tree = format_tree(cascade, |message| match message.result() {
        Some(result) => {
            let effects = format_effects(&result.outcome, &result.timers, &result.events);
            let time = match message.timestamp.zip(cascade.root().timestamp) {
                Some((time, _)) if message.parent.is_none() => format!(" at {}", format_time(time)),
                // The clocks of schedulers differ, so it can be negative.
                Some((time, start)) => {
                    format!(" at {:+.3} ms", time.wrapping_sub(start) as i64 as f64 / 1e3)
                }
                None => String::new(),
            };
            let line = format!("{} slot {}{time}  {effects}", message.process, result.slot);
            mark_line(cascade.marks.is_refuted(result.process, result.slot), line)
        }
        None => format!("{} pending", message.process),
    });
    let state = if cascade.is_settled() { "settled" } else { "not settled yet" };
    let failures = match cascade.count_failures() {
        0 => String::new(),
        failure_count => format!(", failure count {failure_count}"),
    };
    let early_messages = match cascade.count_early_messages() {
        0 => String::new(),
        count => {
            format!(", early message count {count} (each runs only if a process spawns its target)")
        }
    };
    format!(
        "{tree}\n{state}: message count {}, depth {}{failures}{early_messages}",
        cascade.messages().len(),
        cascade.get_depth()
    )
}

/// The mark precedes the line, where no payload or output can imitate it.
pub fn mark_line(is_refuted: Option<bool>, line: String) -> String {
    match is_refuted {
        Some(false) => line,
        Some(true) => format!("refuted  {line}"),
        None => format!("undecided  {line}"),
    }
}

/// Returns one line per message, numbered by depth. Of a message's children, the one with the most
/// descendants continues its column and the others branch off, so a long chain stays flat.
pub fn format_tree(cascade: &Cascade, describe: impl Fn(&CascadeMessage) -> String) -> String {
    let messages = cascade.messages();
    let mut subtree_sizes = vec![1_usize; messages.len()];
    for (index, message) in messages.iter().enumerate().rev() {
        if let Some(parent) = message.parent {
            subtree_sizes[parent] += subtree_sizes[index];
        }
    }
    let mut lines = Vec::with_capacity(messages.len());
    // Each item is a message's index, the prefix of its own line, and that of its descendants.
    let mut stack = vec![(0, String::new(), String::new())];
    while let Some((index, prefix, indent)) = stack.pop() {
        let message = &messages[index];
        lines.push(format!("{prefix}{:<2} {}", message.depth, describe(message)));
        let Some(main_child) = message.children.clone().max_by_key(|child| subtree_sizes[*child])
        else {
            continue;
        };
        stack.push((main_child, indent.clone(), indent.clone()));
        let branch_indent =
            if indent.len() < MAX_INDENT_BYTES { format!("{indent}│  ") } else { indent.clone() };
        let branches = message.children.clone().rev().filter(|child| *child != main_child);
        stack.extend(branches.map(|child| (child, format!("{indent}├─ "), branch_indent.clone())));
    }
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failure_keeps_its_whole_text() {
        let text = format!("panicked at {}:\ntime not implemented", "directory/".repeat(20));
        let outcome = Outcome { status: Status::Aborted, fuel_used: 0, output: text.into() };
        assert!(format_outcome(&outcome).ends_with(r":\ntime not implemented"));
    }

    #[test]
    fn noun_is_singular_only_for_a_count_of_one() {
        assert_eq!(
            [0_usize, 1, 2].map(|count| format_count(count, "hop")),
            ["0 hops", "1 hop", "2 hops"]
        );
    }

    #[test]
    fn excerpt_is_one_short_line() {
        assert_eq!(format_excerpt(b"a\nb"), r"a\nb");
        assert_eq!(format_excerpt(br"a\nb"), r"a\\nb");
        assert_eq!(format_excerpt("a \u{200b}\u{a0}b".as_bytes()), r"a \u{200b}\u{a0}b");
        assert_eq!(format_excerpt(&[0, 255]), "0x00ff");
        assert_eq!(
            format_excerpt("é".repeat(101).as_bytes()),
            format!("{}... (202 bytes)", "é".repeat(100))
        );
    }
}
