//! Each test alters a valid recorded history in one way, and expects a violation of one promise.

use std::sync::LazyLock;
use std::time::Duration;

use veract_blackbox::History;
use veract_blackbox::check::hashes::{compute_start_hash, hash_entry};
use veract_blackbox::check::{Promise, check_history};
use veract_blackbox::history::{
    Answer, ObservedResult, Refusal, RefusedItem, Source, Submission, Traffic, Upgrade,
};
use veract_blackbox::run::{ExternalFaults, connect_client, record_external_run};
use veract_blackbox::workload::HOT_PROCESS;
use veract_protocol::{Entry, Message, NodeId};

use crate::{LOAD, start_cluster};

static VALID_HISTORY: LazyLock<History> = LazyLock::new(|| {
    let injector = start_cluster();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = connect_client(&injector.cluster.network_file()).await.unwrap();
        let (duration, faults) = (Duration::from_secs(3), ExternalFaults::default());
        record_external_run(&client, LOAD, duration, &faults).await.unwrap()
    })
});

/// Asserts that a violation of `promise` contains `expected_text`.
#[track_caller]
fn assert_rejected(promise: Promise, expected_text: &str, alter: impl FnOnce(&mut History)) {
    let mut history = VALID_HISTORY.clone();
    alter(&mut history);
    let verdict = check_history(&history).unwrap();
    let mut examples = verdict.get(&promise).into_iter().flat_map(|list| &list.examples);
    assert!(examples.any(|example| example.contains(expected_text)), "{verdict:#?}");
}

/// Alters the first log with an entry that satisfies `predicate`, at the index of the last such entry.
/// It then repairs slots, timestamps and the hash chain, as a consistent but faulty network would.
fn rewrite_log(
    history: &mut History,
    predicate: impl Fn(&Message) -> bool,
    alter: impl FnOnce(&mut Vec<Entry>, usize),
) {
    let network_id = history.genesis.compute_network_id();
    let (index, log) = (history.processes.iter_mut())
        .find_map(|log| {
            Some((log.entries.iter().rposition(|entry| predicate(&entry.message))?, log))
        })
        .expect("the history has such an entry");
    alter(&mut log.entries, index);
    let (mut log_hash, mut timestamp) = (compute_start_hash(network_id, log.id), 0);
    for (slot, entry) in (1..).zip(&mut log.entries) {
        timestamp = entry.timestamp.max(timestamp);
        (entry.slot, entry.previous, entry.timestamp) = (slot, log_hash, timestamp);
        log_hash = hash_entry(entry).log_hash;
    }
}

fn repeat_entry(entries: &mut Vec<Entry>, index: usize) {
    entries.push(entries[index].clone());
}

fn is_client_message(message: &Message) -> bool {
    matches!(message, Message::Client(_))
}

/// The first process that receives deliveries is a counter, which sends nothing.
fn is_delivery(message: &Message) -> bool {
    matches!(message, Message::Delivery(_))
}

fn is_timer(message: &Message) -> bool {
    matches!(message, Message::Timer(_))
}

fn find_submission(history: &mut History, traffic: Traffic) -> &mut Submission {
    history.submissions.iter_mut().find(|submission| submission.traffic == traffic).unwrap()
}

fn find_results(history: &mut History, traffic: Traffic) -> &mut Vec<ObservedResult> {
    &mut find_submission(history, traffic).settlement.as_mut().unwrap().results
}

/// Expects a violation of `Promise::$promise` after `$alteration` of the first matching answer.
macro_rules! assert_answer_rejected {
    ($promise:ident, $pattern:pat $(if $guard:expr)? => $alteration:expr) => {
        assert_rejected(Promise::$promise, "contradicts", |history| {
            for observation in &mut history.observations {
                match &mut observation.answer {
                    $pattern $(if $guard)? => {
                        $alteration;
                        return;
                    }
                    _ => {}
                }
            }
        })
    };
}

#[test]
fn unaltered_history_is_accepted() {
    let verdict = check_history(&VALID_HISTORY).unwrap();
    assert!(verdict.is_empty(), "{verdict:#?}");
}

#[test]
fn lost_or_rebound_slot_is_rejected() {
    assert_rejected(Promise::P1, "final log has None", |history| {
        history.processes[HOT_PROCESS].entries.pop();
    });
    assert_rejected(Promise::P1, "final log has Some", |history| {
        rewrite_log(history, is_client_message, |entries, index| entries.swap(index - 1, index));
    });
}

#[test]
fn minority_or_conflicting_certificate_is_rejected() {
    assert_rejected(Promise::P1, "of 5 replicas", |history| {
        let signatures = &mut history.certificates[0].signatures;
        *signatures = vec![signatures[0], signatures[0], signatures[1]];
    });
    assert_rejected(Promise::P1, "with the roots", |history| {
        let certificate = history.certificates[0].clone();
        history.certificates.push_mut(certificate).vote.root.0[0] ^= 1;
    });
}

#[test]
fn assignment_with_an_altered_or_removed_link_is_rejected() {
    for link in [None, Some(veract_protocol::ProposalLink([0; 16]))] {
        assert_rejected(Promise::P1, "invalid signature for proposal", |history| {
            let linked = history.slices.iter_mut().find(|slice| slice.header.previous.is_some());
            linked.unwrap().header.previous = link;
        });
    }
}

#[test]
fn invalid_vote_or_client_signature_is_rejected() {
    assert_rejected(Promise::P1, "invalid signature", |history| {
        history.certificates[0].signatures[1].1.0[40] ^= 1;
    });
    assert_rejected(Promise::Authenticity, "invalid signature", |history| {
        let spawn = &mut history.processes[0].entries[0].message;
        let Message::Client(sent) = spawn else { unreachable!() };
        sent.signature.0[40] ^= 1;
    });
}

#[test]
fn replica_that_stays_behind_is_rejected() {
    assert_answer_rejected!(P1, Answer::Head { slot, is_final: true, .. } => *slot -= 1);
}

#[test]
fn resubmission_with_another_slot_is_rejected() {
    assert_answer_rejected!(P1, Answer::Resubmission(entry) => entry.slot += 1);
}

#[test]
fn gap_broken_chain_or_decreasing_timestamp_is_rejected() {
    let alterations: [fn(&mut Entry); 3] =
        [|entry| entry.slot += 1, |entry| entry.previous.0[0] ^= 1, |entry| entry.timestamp = 1];
    for alter_entry in alterations {
        assert_rejected(Promise::P2, "log has", |history| {
            alter_entry(history.processes[HOT_PROCESS].entries.last_mut().unwrap());
        });
    }
}

#[test]
fn read_that_is_not_a_tagged_prefix_is_rejected() {
    assert_answer_rejected!(P2, Answer::LogPage { entries, .. } if entries.len() > 2 => entries.remove(1));
    assert_answer_rejected!(P2, Answer::LogPage { entries, .. } if !entries.is_empty() => entries.clear());
    assert_answer_rejected!(P2, Answer::LogPage { entries, last_slot, .. } if !entries.is_empty() => *last_slot = 0);
    assert_answer_rejected!(P2, Answer::LogPage { last_slot, .. } => *last_slot = u64::MAX);
    assert_answer_rejected!(P2, Answer::Head { slot: 1.., log_hash, is_final: false } => log_hash.0[0] ^= 1);
}

#[test]
fn false_state_query_or_result_is_rejected() {
    assert_answer_rejected!(P3, Answer::State { root, .. } => root.0[0] ^= 1);
    assert_answer_rejected!(P3, Answer::State { slot, .. } => *slot += 1);
    assert_answer_rejected!(P3, Answer::Query { output, .. } => output.push(b'0'));
    assert_rejected(Promise::P3, "settled with the false", |history| {
        find_results(history, Traffic::Cascade)[5].digest.0[0] ^= 1;
    });
}

#[test]
fn false_answer_is_tolerated_only_directly_from_a_dishonest_node() {
    let mut history = VALID_HISTORY.clone();
    history.dishonest_nodes.push(NodeId(9));
    let mut observation = history.observations[0].clone();
    observation.answer = Answer::LogPage { first_slot: 1, entries: Vec::new(), last_slot: 1 };
    for (source, is_tolerated) in [(Source::Node(NodeId(9)), true), (Source::Client, false)] {
        history.observations.push_mut(observation.clone()).source = source;
        assert_eq!(check_history(&history).unwrap().is_empty(), is_tolerated);
    }
}

#[test]
fn lost_repeated_or_forged_delivery_is_rejected() {
    assert_rejected(Promise::P4, "scheduled once: Sent", |history| {
        rewrite_log(history, is_delivery, |entries, index| drop(entries.remove(index)));
    });
    assert_rejected(Promise::P4, ", Scheduled", |history| {
        rewrite_log(history, is_delivery, repeat_entry);
    });
    assert_rejected(Promise::P4, "scheduled once: Scheduled", |history| {
        rewrite_log(history, is_delivery, |entries, index| {
            let Message::Delivery(delivery) = &mut entries[index].message else { unreachable!() };
            delivery.body.payload = "forged".into();
        });
    });
}

#[test]
fn reordered_channel_is_rejected() {
    let is_second_of_fanout =
        |message: &Message| matches!(message, Message::Delivery(sent) if sent.outbox_index == 1);
    assert_rejected(Promise::P4, "after sequence", |history| {
        rewrite_log(history, is_second_of_fanout, |entries, index| {
            let source = entries[index].message.source();
            let previous =
                entries[..index].iter().rposition(|entry| entry.message.source() == source);
            entries.swap(previous.unwrap(), index);
        });
    });
}

#[test]
fn correction_is_rejected_unless_an_earlier_message_has_its_number() {
    let expected_text = "no message has displaced";
    for (forgery_offset, is_rejected) in [(None, true), (Some(1), true), (Some(0), false)] {
        let mut history = VALID_HISTORY.clone();
        rewrite_log(&mut history, is_delivery, |entries, index| {
            let mut forgery = entries[index].clone();
            let Message::Delivery(delivery) = &mut forgery.message else { unreachable!() };
            delivery.body.payload = "forged".into();
            entries[index].flags = entries[index].flags.with_correction(true);
            if let Some(offset) = forgery_offset {
                entries.insert(index + offset, forgery);
            }
        });
        let verdict = check_history(&history).unwrap();
        let mut examples = verdict.get(&Promise::P4).into_iter().flat_map(|list| &list.examples);
        assert_eq!(examples.any(|text| text.contains(expected_text)), is_rejected, "{verdict:#?}");
    }
}

#[test]
fn assignment_during_an_outage_is_rejected() {
    assert_rejected(Promise::P5, "during the outage", |history| {
        history.outages.push(history.load_interval.start..u64::MAX);
    });
}

#[test]
fn repeated_or_forged_client_message_is_rejected() {
    assert_rejected(Promise::Authenticity, "repeated or forged", |history| {
        rewrite_log(history, is_client_message, repeat_entry);
    });
    assert_rejected(Promise::Authenticity, "repeated or forged", |history| {
        history.submissions.pop();
    });
}

#[test]
fn lost_early_or_repeated_timer_is_rejected() {
    assert_rejected(Promise::Timers, "never fired", |history| {
        rewrite_log(history, is_timer, |entries, index| entries.truncate(index));
    });
    assert_rejected(Promise::Timers, "early, repeated", |history| {
        rewrite_log(history, is_timer, |entries, index| entries[index].timestamp = 0);
    });
    assert_rejected(Promise::Timers, "early, repeated", |history| {
        rewrite_log(history, is_timer, repeat_entry);
    });
}

#[test]
fn incomplete_or_unrelated_settlement_is_rejected() {
    assert_rejected(Promise::Settlement, "9 results, expected 10", |history| {
        find_results(history, Traffic::Cascade).pop();
    });
    assert_rejected(Promise::Settlement, "unrelated or repeated", |history| {
        find_results(history, Traffic::Cascade)[9] = find_results(history, Traffic::Hot)[0];
    });
}

#[test]
fn accused_honest_node_or_missing_conviction_is_rejected() {
    assert_rejected(Promise::Accountability, "names honest node", |history| {
        history.accused_nodes.push(NodeId(9));
    });
    assert_rejected(Promise::Accountability, "no fraud proof", |history| {
        history.expected_convictions.push(NodeId(9));
    });
}

#[test]
fn message_that_never_settles_is_rejected() {
    assert_rejected(Promise::Liveness, "did not complete", |history| {
        find_submission(history, Traffic::Cascade).settlement = None;
    });
}

#[test]
fn refusal_of_a_stored_message_or_slot_is_rejected() {
    for is_message in [true, false] {
        assert_rejected(Promise::P5, "refused the stored", |history| {
            let Submission { process, message_id, .. } = *find_submission(history, Traffic::Hot);
            let item = match is_message {
                true => RefusedItem::Message(message_id),
                false => RefusedItem::Slot { slot: 2, assigned_slot: 2 },
            };
            history.refusals.push(Refusal {
                source: Source::Client,
                process,
                item,
                cause: "".into(),
            });
        });
    }
}

#[test]
fn feed_with_a_gap_or_a_false_result_is_rejected() {
    assert_answer_rejected!(Feeds, Answer::Results { first_slot, .. } => *first_slot += 1);
    assert_answer_rejected!(Feeds, Answer::Results { results, .. } => results[0].digest.0[0] ^= 1);
}

#[test]
fn pause_that_loses_reorders_or_passes_a_message_is_rejected() {
    assert_rejected(Promise::P4, "upgraded process", |history| {
        _ = history.upgrades.executions.pop()
    });
    assert_rejected(Promise::P4, "upgraded process", |history| {
        history.upgrades.executions.swap(0, 1)
    });
    assert_rejected(Promise::Pause, "old code", |history| {
        history.upgrades.upgrades =
            vec![Upgrade { paused_at: 0, slot: history.upgrades.executions[0].0 }];
    });
}
