//! What the example auction's messages and outputs mean for a bid.

use veract_examples::messages::auction::{AuctionMessage, AuctionStatus, Phase};
use veract_examples::messages::escrow::EscrowMessage;
use veract_examples::messages::{STATUS_QUERY, decode_payload};
use veract_examples::{AUCTION, find_module_by_hash};
use veract_protocol::{Action, Hash, Message, Slot, Status};
use veract_verifier::{
    CascadeReport, Evidence, Level, Neighbor, ProcessReport, ReplayOptions, Result,
    VerifiedMessage, Verifier,
};

/// A bid's `Reserve` is the fourth message that runs. Until its answer, the cascade has no branch.
const RESERVE_INDEX: usize = 3;

fn decode_message(message: &Message, module: Option<Hash>) -> Option<AuctionMessage> {
    find_module_by_hash(module?).filter(|module| module.name == AUCTION.name)?;
    let body = message.body().filter(|body| *body.action() == Action::Message)?;
    decode_payload(&body.payload).ok()
}

pub fn is_bid(message: &Message, module: Option<Hash>) -> bool {
    matches!(message, Message::Client(_))
        && matches!(decode_message(message, module), Some(AuctionMessage::Bid { .. }))
}

pub fn describe_auction_message(message: &Message, module: Option<Hash>) -> Option<String> {
    Some(match decode_message(message, module)? {
        AuctionMessage::Bid { amount, .. } => format!("a bid of {amount}"),
        reply => format!("{reply:?}"),
    })
}

fn get_bid_answer(neighbor: &Neighbor) -> Option<&[u8]> {
    let (_, output) = neighbor.answer.as_ref()?;
    output.get_whole().filter(|_| is_bid(&neighbor.message, neighbor.module))
}

/// Whether the auction executed this bid, and declared it late or unfunded.
pub fn is_rejected_bid(neighbor: &Neighbor) -> bool {
    matches!(get_bid_answer(neighbor), Some(b"closed" | b"unfunded"))
}

/// Bids take the lead in the order of their answers, which need not be that of their slots.
fn describe_successor(evidence: &Evidence, lead_slot: Slot) -> String {
    let mut later_answers = evidence.answers.range(lead_slot + 1..);
    let Some((&slot, _)) = later_answers.find(|(_, output)| output.get_whole() == Some(b"leading"))
    else {
        return "which does not mean that it won".to_owned();
    };
    let is_successor =
        |other: &&Neighbor| other.answer.as_ref().is_some_and(|answer| answer.0 == slot);
    match evidence.neighbors.iter().find(is_successor) {
        Some(other) => format!("and lost it to the bid in slot {}", other.slot),
        None => format!("and lost it in slot {slot}"),
    }
}

/// Says what the cascade of a bid, and the slots around it, show about that bid.
pub fn explain_bid(report: &CascadeReport, evidence: &Evidence) -> Option<String> {
    let Evidence { entry, module, .. } = evidence;
    if !is_bid(&entry.message, *module) {
        return None;
    }
    let explain_message = |(index, message): (usize, &VerifiedMessage)| {
        let output = Some(&*message.output).filter(|_| message.process == entry.process());
        let cause = match (message.status, output) {
            (Status::Success, Some("leading")) => {
                let end = describe_successor(evidence, message.slot);
                return Some(format!("the bid took the lead in slot {}, {end}", message.slot));
            }
            (Status::Success, Some("outbid")) => {
                return Some("the bid lost: a better one led, or the auction had ended".to_owned());
            }
            (Status::Success, Some("unfunded")) => "its escrow account lacked the funds",
            (Status::Success, Some("closed")) => "the auction had closed",
            (Status::Success, _) => return None,
            _ if index == 0 => "the auction rejected it",
            (status, _) if status.is_not_spawned() && index == RESERVE_INDEX => {
                "its escrow account does not exist"
            }
            _ if index <= RESERVE_INDEX => "its funds were never reserved",
            _ => return None,
        };
        Some(format!("the bid did not count: {cause}"))
    };
    let executed = report.messages.iter().filter(|message| message.status != Status::Deferred);
    executed.enumerate().find_map(explain_message)
}

/// Replays the auction of `evidence` to `slot`, by default the last.
fn replay_status(
    verifier: &Verifier,
    evidence: &Evidence,
    slot: Option<Slot>,
) -> Result<(ProcessReport, Option<AuctionStatus>)> {
    let options = ReplayOptions { level: Level::Segment, slot, ..ReplayOptions::default() };
    let (report, state) = verifier.replay_process(evidence.entry.process(), &options)?;
    let answer = verifier.run_query(&state, STATUS_QUERY)?;
    Ok((report, decode_payload(&answer.output).ok().filter(|_| state.module() == evidence.module)))
}

/// Whether the seller's `Credit` has succeeded. If it fails, the auction removes and refunds its
/// leader. The auction has closed after `open_slot`, and by `closed_slot`.
fn is_seller_paid(
    verifier: &Verifier,
    evidence: &Evidence,
    mut open_slot: Slot,
    mut closed_slot: Slot,
) -> Result<bool> {
    while open_slot + 1 < closed_slot {
        let slot = open_slot.midpoint(closed_slot);
        match replay_status(verifier, evidence, Some(slot))?.1 {
            Some(AuctionStatus { phase: Phase::Closed, .. }) => closed_slot = slot,
            _ => open_slot = slot,
        }
    }
    let mut sender = verifier.read_entry(evidence.entry.process(), closed_slot)?.message_id();
    for message in verifier.verify_cascade(sender, Level::Segment)?.messages {
        if message.parent == Some(sender)
            && let entry = verifier.read_entry(message.process, message.slot)?
            && let Ok(EscrowMessage::Credit { .. }) = decode_payload(entry.message.payload())
        {
            match message.status {
                Status::Deferred => sender = message.message_id,
                status => return Ok(status == Status::Success),
            }
        }
    }
    Ok(false)
}

/// For a bid, replays its auction to the last slot, and says whether the bid leads or has won.
/// `cascade_slots` are the auction's slots in the bid's cascade: a deferred bid runs in a later one.
pub fn read_standing(
    verifier: &Verifier,
    evidence: &Evidence,
    cascade_slots: &[Slot],
) -> Result<Option<String>> {
    let Evidence { entry, module, .. } = evidence;
    if !is_bid(&entry.message, *module) {
        return Ok(None);
    }
    let (report, status) = replay_status(verifier, evidence, None)?;
    let Some(AuctionStatus { phase, leader, .. }) = status else { return Ok(None) };
    let is_closed = phase == Phase::Closed;
    let is_final = match leader {
        Some(leader) if is_closed => is_seller_paid(verifier, evidence, leader.slot, report.slot)?,
        _ => is_closed,
    };
    let verdict = match leader.is_some_and(|leader| cascade_slots.contains(&leader.slot)) {
        true if is_final => "the bid won",
        true => "the bid leads, and has not won yet",
        false if is_closed => "the bid lost",
        false => "the bid does not lead",
    };
    let leader = leader.map_or("no bid".to_owned(), |leader| {
        format!("the bid of {} in slot {}", leader.amount, leader.slot)
    });
    let phase = match phase {
        Phase::Open => "open, and is led by",
        Phase::Closing => "closing, and is led by",
        Phase::Closed if is_final => "closed, and was won by",
        Phase::Closed => "closed, but its seller is not paid yet, and it is led by",
    };
    Ok(Some(format!(
        "{verdict}: at its last slot, {}, the auction is {phase} {leader} (replayed from slot {})",
        report.slot,
        report.start_slot + 1
    )))
}
