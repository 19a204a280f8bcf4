//! The synthetic bids of `bench market`.

use rand::RngExt;
use rand::seq::index::sample;
use veract_examples::market::{AUCTION_SLOTS_PER_BID, MESSAGES_PER_BID};
use veract_protocol::SECOND;

use super::popularity::Rotation;
use super::{Arrivals, Popularity, Random, RunIdentity};
use crate::LoadOptions;

const LOSING_BID_PROBABILITY: f64 = 0.1;
const MAX_INCREMENT: u64 = 100;
/// The time in which all auctions would close, at 1% per minute.
pub const CLOSING_PERIOD_US: u64 = 100 * 60 * SECOND;
/// An auction gets no bid this close to its deadline.
const DEADLINE_MARGIN_US: u64 = SECOND;
/// An escrow agent receives up to 4 messages per bid of its owner, like an auction, plus its
/// notices as a seller. This fraction of the auctions' cap leaves capacity for those.
const BIDDER_CAP_FRACTION: f64 = 0.9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bid {
    pub offset_us: u64,
    pub bidder_index: usize,
    pub auction_index: usize,
    pub amount: u64,
}

pub struct BidModel {
    identity: RunIdentity,
    pub arrivals: Arrivals,
    /// For each auction, its deadline from the start of the run if it closes during the run.
    pub closing_offsets: Vec<Option<u64>>,
    auction_popularity: Popularity,
    bidder_popularity: Popularity,
    rotation: Rotation,
}

impl BidModel {
    pub fn new(
        identity: &RunIdentity,
        options: &LoadOptions,
        bidder_count: usize,
        auction_count: usize,
    ) -> Self {
        let arrivals = Arrivals::new(options, MESSAGES_PER_BID);
        let hot_share = options.get_hot_rate() / options.rate
            * (MESSAGES_PER_BID / AUCTION_SLOTS_PER_BID) as f64;
        let max_share = if hot_share > 0.0 { hot_share } else { 1.0 };
        Self {
            identity: *identity,
            closing_offsets: choose_closing_offsets(identity, auction_count, arrivals.duration_us),
            arrivals,
            auction_popularity: Popularity::new(auction_count, hot_share, max_share),
            bidder_popularity: Popularity::new(bidder_count, 0.0, max_share * BIDDER_CAP_FRACTION),
            rotation: Rotation {
                process_count: auction_count,
                interval_s: options.hot_set_interval,
            },
        }
    }

    pub fn generate_bids(&self) -> impl Iterator<Item = Bid> + Send {
        let mut random = self.identity.derive_random("bids");
        let mut prices = vec![0; self.closing_offsets.len()];
        // An auction's first bid cannot lose, so a loss that is drawn for it moves to a later bid.
        let mut deferred_loss_count = 0_u64;
        self.arrivals.generate_offsets(self.identity.derive_random("arrivals")).map(
            move |offset_us| {
                let auction_index = self.choose_open_auction(&mut random, offset_us);
                let price = &mut prices[auction_index];
                deferred_loss_count += u64::from(random.random_bool(LOSING_BID_PROBABILITY));
                let amount = if deferred_loss_count > 0 && *price > 0 {
                    deferred_loss_count -= 1;
                    *price - random.random_range(0..MAX_INCREMENT.min(*price))
                } else {
                    *price += random.random_range(1..=MAX_INCREMENT);
                    *price
                };
                Bid {
                    offset_us,
                    bidder_index: self.bidder_popularity.sample_rank(&mut random),
                    auction_index,
                    amount,
                }
            },
        )
    }

    /// Returns the index of the hot auction, which never closes during the run.
    pub fn get_hot_index(&self, offset_us: u64) -> usize {
        let mut indexes = (0..).map(|rank| self.rotation.get_index(rank, offset_us));
        indexes.find(|&index| self.closing_offsets[index].is_none()).expect("auction 0 stays open")
    }

    fn choose_open_auction(&self, random: &mut Random, offset_us: u64) -> usize {
        let hot_index = self.get_hot_index(offset_us);
        loop {
            let rank = self.auction_popularity.sample_rank(random);
            let index = self.rotation.get_index(rank, offset_us);
            let is_open = self.closing_offsets[index]
                .is_none_or(|closing_us| closing_us > offset_us + DEADLINE_MARGIN_US);
            if rank == 0 {
                return hot_index;
            } else if is_open && index != hot_index {
                return index;
            }
        }
    }
}

/// Spaces the deadlines of random auctions evenly over the run. At least half stay open.
fn choose_closing_offsets(
    identity: &RunIdentity,
    auction_count: usize,
    duration_us: u64,
) -> Vec<Option<u64>> {
    let closing_count = (auction_count as u64 * duration_us)
        .div_ceil(CLOSING_PERIOD_US)
        .min(auction_count as u64 / 2);
    let indexes =
        sample(&mut identity.derive_random("deadlines"), auction_count - 1, closing_count as usize);
    let mut offsets = vec![None; auction_count];
    for (order, index) in (0..).zip(indexes) {
        offsets[index + 1] = Some(duration_us * (2 * order + 1) / (2 * closing_count));
    }
    offsets
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::options::parse_test_options;
    use crate::workload::TEST_IDENTITY;

    #[test]
    fn default_bids_have_the_documented_distribution() {
        let model = BidModel::new(&TEST_IDENTITY, &parse_test_options(""), 100_000, 90_000);
        assert_eq!(model.closing_offsets.iter().flatten().count(), 900);
        let (mut bid_counts, mut prices, mut winning_count) = (vec![0; 90_000], vec![0; 90_000], 0);
        for Bid { offset_us, auction_index, amount, .. } in model.generate_bids() {
            assert!(
                model.closing_offsets[auction_index]
                    .is_none_or(|closing_us| offset_us < closing_us)
            );
            bid_counts[auction_index] += 1;
            winning_count += u64::from(amount > prices[auction_index]);
            prices[auction_index] = amount.max(prices[auction_index]);
        }
        assert_eq!(bid_counts.iter().sum::<u64>(), 300_000);
        assert!(winning_count.abs_diff(270_000) < 1_000, "{winning_count} bids beat the leader");
        assert!(
            bid_counts[0].abs_diff(45_000) < 1_000,
            "the hot auction has {} bids",
            bid_counts[0]
        );
        assert!(bid_counts[1..].iter().all(|&count| count < 45_000));
    }

    #[test]
    fn hot_auction_moves_at_each_interval() {
        let model =
            BidModel::new(&TEST_IDENTITY, &parse_test_options("--hot-set-interval 2"), 100, 100);
        let [first, second, third, fourth] =
            [0, 1, 2, 4].map(|second| model.get_hot_index(second * SECOND));
        assert!(first == second && second != third && third != fourth);
    }
}
