//! What must hold in a market when no message is in flight.

use std::collections::BTreeMap;

use veract_example_messages::auction::{AuctionStatus, Phase};
use veract_example_messages::escrow::EscrowStatus;
use veract_example_messages::price_bot::BotStatus;
use veract_example_messages::{DecodeError, decode_payload};
use veract_protocol::{ProcessId, Timestamp};

use super::{Auction, Market};

/// The status of every process, in the order of the market's lists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MarketSnapshot {
    pub escrows: Vec<EscrowStatus>,
    pub bots: Vec<BotStatus>,
    pub auctions: Vec<AuctionStatus>,
}

/// The totals that the auctions' states imply for one escrow agent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Position {
    held: u128,
    spent: u128,
    earned: u128,
}

impl Auction {
    /// Describes the violation unless `status` reflects exactly `bid_count` funded bids, of which
    /// the highest is `highest_amount`. That bid must lead unless some bid missed the deadline.
    pub fn check_bids(
        &self,
        status: &AuctionStatus,
        bid_count: u64,
        highest_amount: u64,
    ) -> Option<String> {
        let price = status.leader.map_or(0, |leader| leader.amount);
        let actual_count = status.funded_count + status.late_count;
        let is_price_valid =
            price == highest_amount || (status.late_count > 0 && price < highest_amount);
        (actual_count != bid_count || !is_price_valid).then(|| {
            format!(
                "auction {} has {actual_count} bids and price {price}, expected {bid_count} and {highest_amount}",
                self.spawn.process
            )
        })
    }
}

impl Market {
    /// Decodes the outputs of `STATUS_QUERY`, given in the order of [`Market::spawns`].
    pub fn decode_snapshot(
        &self,
        outputs: &[impl AsRef<[u8]>],
    ) -> Result<MarketSnapshot, DecodeError> {
        let mut outputs = outputs.iter().map(AsRef::as_ref);
        // A missing output is empty, which fails to decode.
        let mut take_output = || outputs.next().unwrap_or_default();
        Ok(MarketSnapshot {
            escrows: self
                .escrows
                .iter()
                .map(|_| decode_payload(take_output()))
                .collect::<Result<_, _>>()?,
            bots: self
                .bots
                .iter()
                .map(|_| decode_payload(take_output()))
                .collect::<Result<_, _>>()?,
            auctions: self
                .auctions
                .iter()
                .map(|_| decode_payload(take_output()))
                .collect::<Result<_, _>>()?,
        })
    }

    /// Describes each invariant that `snapshot` violates. The snapshot must be taken at rest, after
    /// every timer due at or before `time` was delivered.
    pub fn check_invariants(&self, snapshot: &MarketSnapshot, time: Timestamp) -> Vec<String> {
        let mut violations = Vec::new();
        self.check_auctions(snapshot, time, &mut violations);
        self.check_funds(snapshot, &mut violations);
        check_message_counts(snapshot, &mut violations);
        violations
    }

    fn check_auctions(
        &self,
        snapshot: &MarketSnapshot,
        time: Timestamp,
        violations: &mut Vec<String>,
    ) {
        for (auction, status) in self.auctions.iter().zip(&snapshot.auctions) {
            let process = auction.spawn.process;
            if status.pending_count > 0 {
                violations
                    .push(format!("auction {process} has {} bids in flight", status.pending_count));
            }
            let is_phase_valid = match status.phase {
                Phase::Open => auction.deadline.is_none_or(|deadline| deadline > time),
                Phase::Closing => false,
                Phase::Closed => auction.deadline.is_some(),
            };
            if !is_phase_valid {
                let (phase, deadline) = (status.phase, auction.deadline);
                violations.push(format!(
                    "auction {process} with deadline {deadline:?} is {phase:?} at time {time}"
                ));
            }
        }
    }

    /// Only leading bids hold funds, each closed auction paid once, and funds are conserved.
    fn check_funds(&self, snapshot: &MarketSnapshot, violations: &mut Vec<String>) {
        let mut positions = self.compute_positions(snapshot);
        let (mut issued_total, mut current_total) = (0, 0);
        for (escrow, status) in self.escrows.iter().zip(&snapshot.escrows) {
            let process = escrow.spawn.process;
            let expected = positions.remove(&process).unwrap_or_default();
            let actual = Position { held: status.held, spent: status.spent, earned: status.earned };
            if actual != expected {
                violations
                    .push(format!("escrow agent {process} has {actual:?}, expected {expected:?}"));
            }
            let (opening_balance, balance) =
                (u128::from(escrow.opening_balance), status.available + status.held);
            if balance + status.spent != opening_balance + status.earned {
                violations.push(format!(
                    "escrow agent {process} has balance {balance} from opening balance {opening_balance} and {actual:?}"
                ));
            }
            issued_total += opening_balance;
            current_total += balance;
        }
        if current_total != issued_total {
            violations.push(format!(
                "funds are not conserved: total is {current_total}, expected {issued_total}"
            ));
        }
        violations.extend(
            positions
                .keys()
                .map(|process| format!("leader or seller {process} is not an escrow agent")),
        );
    }

    fn compute_positions(&self, snapshot: &MarketSnapshot) -> BTreeMap<ProcessId, Position> {
        let mut positions = BTreeMap::<ProcessId, Position>::new();
        for (auction, status) in self.auctions.iter().zip(&snapshot.auctions) {
            let Some(leader) = status.leader else { continue };
            let amount = u128::from(leader.amount);
            let leader_position = positions.entry(ProcessId(leader.escrow)).or_default();
            if status.phase == Phase::Closed {
                leader_position.spent += amount;
                positions.entry(auction.seller).or_default().earned += amount;
            } else {
                leader_position.held += amount;
            }
        }
        positions
    }
}

/// Senders and receivers agree on the number of each message, so none was lost or repeated.
fn check_message_counts(snapshot: &MarketSnapshot, violations: &mut Vec<String>) {
    macro_rules! sum_field {
        ($list:ident.$field:ident) => {
            snapshot.$list.iter().map(|status| status.$field).sum::<u64>()
        };
    }
    let funded_count = sum_field!(auctions.funded_count);
    let counts = [
        ("quotes", sum_field!(bots.quote_count), sum_field!(auctions.bid_count)),
        ("reservations", sum_field!(escrows.reserve_count), funded_count),
        ("declines", sum_field!(escrows.decline_count), sum_field!(auctions.declined_count)),
        ("releases", sum_field!(escrows.release_count), funded_count),
        ("price updates", sum_field!(bots.price_update_count), funded_count),
        ("index updates", sum_field!(bots.index_update_count), funded_count),
        ("valuations", sum_field!(escrows.valuation_count), funded_count),
        ("bidder notices", sum_field!(escrows.bidder_notice_count), funded_count),
        ("notices of a lead", sum_field!(escrows.lead_count), sum_field!(auctions.accepted_count)),
        ("seller notices", sum_field!(escrows.seller_notice_count), funded_count),
    ];
    for (name, actual, expected) in counts {
        if actual != expected {
            violations.push(format!("the market handled {actual} {name}, expected {expected}"));
        }
    }
}
