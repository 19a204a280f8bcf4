//! The workload of `bench market`: the processes, and synthetic or recorded bids for them.

use veract_examples::market::{Market, MarketSnapshot};
use veract_examples::{ExampleModule, PlannedSpawn};
use veract_protocol::{Body, Bytes, ProcessId, SecretKey, Timestamp};

use super::bids::{Bid, BidModel, CLOSING_PERIOD_US};
use super::{Random, RunIdentity, Trace, Workload};
use crate::LoadOptions;
use crate::driver::{AssignedSlot, Nonces, Recording, Request};
use crate::language::Language;
use crate::options::MAX_DURATION_US;

/// More than a synthetic bidder can ever have on hold.
const SYNTHETIC_BALANCE: u64 = 1 << 48;
/// When auctions that outlast the run start to close: after any run and its audit.
const LATE_DEADLINE_DELAY_US: u64 = 2 * MAX_DURATION_US;

enum BidSource {
    Model(Box<BidModel>),
    Trace(Trace),
}

#[derive(Clone, Copy)]
struct ProcessCounts {
    escrow_count: usize,
    auction_count: usize,
    bot_count: usize,
}

impl ProcessCounts {
    /// Half escrow agents, 5% bots, and auctions.
    fn split_total(process_count: usize) -> Self {
        let escrow_count = process_count / 2;
        let bot_count = (process_count / 20).max(2);
        Self {
            escrow_count,
            auction_count: process_count.saturating_sub(escrow_count + bot_count).max(1),
            bot_count,
        }
    }
}

pub struct MarketWorkload {
    identity: RunIdentity,
    source: BidSource,
    market: Market,
    /// Indexed like `market.escrows`.
    bidder_keys: Vec<SecretKey>,
    /// The index in `market.auctions` of each `Bid::auction_index`. An id covers the deadline, so
    /// auctions that close during the run are added last, once its start time is known.
    market_indexes: Vec<usize>,
    placement_random: Random,
}

impl MarketWorkload {
    pub fn from_options(identity: &RunIdentity, options: &LoadOptions, language: Language) -> Self {
        let counts = ProcessCounts::split_total(options.get_process_count());
        let model = BidModel::new(identity, options, counts.escrow_count, counts.auction_count);
        Self::new(identity, counts, BidSource::Model(Box::new(model)), SYNTHETIC_BALANCE, language)
    }

    /// With `--processes`, adds idle processes to those that the trace names.
    pub fn from_trace(
        identity: &RunIdentity,
        options: &LoadOptions,
        trace: Trace,
        language: Language,
    ) -> Self {
        let minimum = ProcessCounts::split_total(options.processes.unwrap_or(0) as usize);
        let counts = ProcessCounts {
            escrow_count: minimum.escrow_count.max(trace.bidder_count),
            auction_count: minimum.auction_count.max(trace.auction_count),
            bot_count: minimum.bot_count.max(trace.auction_count / 9),
        };
        Self::new(identity, counts, BidSource::Trace(trace), u64::MAX, language)
    }

    fn new(
        identity: &RunIdentity,
        counts: ProcessCounts,
        source: BidSource,
        opening_balance: u64,
        language: Language,
    ) -> Self {
        let mut random = identity.derive_random("placement");
        let mut market = Market::with_modules(
            identity.derive_operator_key().public_key(),
            language.get_market_modules(),
        );
        let bidder_keys = identity.derive_client_keys(counts.escrow_count);
        for key in &bidder_keys {
            market.add_escrow(
                identity.choose_shard(&mut random),
                key.public_key(),
                opening_balance,
            );
        }
        for _ in 0..counts.bot_count {
            market.add_bot(identity.choose_shard(&mut random));
        }
        let market_indexes = vec![0; counts.auction_count];
        let mut workload = Self {
            identity: *identity,
            source,
            market,
            bidder_keys,
            market_indexes,
            placement_random: random,
        };
        for index in 0..counts.auction_count {
            if workload.get_closing_offset(index).is_none() {
                let delay_us = LATE_DEADLINE_DELAY_US
                    + CLOSING_PERIOD_US * index as u64 / counts.auction_count as u64;
                workload.add_auction(index, identity.time + delay_us);
            }
        }
        workload
    }

    fn get_closing_offset(&self, auction_index: usize) -> Option<u64> {
        match &self.source {
            BidSource::Model(model) => model.closing_offsets[auction_index],
            BidSource::Trace(_) => None,
        }
    }

    /// The busiest auctions get distinct bots, and the least active bidders as sellers, which keeps
    /// both below the hot rate. Bot 0 has no subscriber, so it serves no auction.
    fn add_auction(&mut self, auction_index: usize, deadline: Timestamp) {
        let Market { escrows, bots, auctions, .. } = &self.market;
        let seller = escrows[escrows.len() - 1 - auction_index % escrows.len()].spawn.process;
        let bot = bots[1 + auction_index % (bots.len() - 1)].process;
        self.market_indexes[auction_index] = auctions.len();
        self.market.add_auction(
            self.identity.choose_shard(&mut self.placement_random),
            seller,
            bot,
            Some(deadline),
        );
    }

    fn get_auction(&self, auction_index: usize) -> ProcessId {
        self.market.auctions[self.market_indexes[auction_index]].spawn.process
    }

    fn generate_bids(&self) -> Box<dyn Iterator<Item = Bid> + Send + '_> {
        match &self.source {
            BidSource::Model(model) => Box::new(model.generate_bids()),
            BidSource::Trace(trace) => Box::new(trace.bids.iter().copied()),
        }
    }

    /// Each auction received exactly the bids that are not `absent`, and the highest leads.
    fn check_bids(&self, snapshot: &MarketSnapshot, absent: &Nonces) -> Vec<String> {
        let mut expected = vec![(0, 0); snapshot.auctions.len()];
        // A bid of 0 traps, and so leaves no trace in the state.
        let bids = (0..).zip(self.generate_bids());
        for (_, bid) in bids.filter(|(nonce, bid)| bid.amount > 0 && !absent.contains(nonce)) {
            let (bid_count, highest_amount) = &mut expected[self.market_indexes[bid.auction_index]];
            *bid_count += 1;
            *highest_amount = bid.amount.max(*highest_amount);
        }
        let auctions = self.market.auctions.iter().zip(&snapshot.auctions).zip(expected);
        auctions
            .filter_map(|((auction, status), (count, amount))| {
                auction.check_bids(status, count, amount)
            })
            .collect()
    }
}

impl Workload for MarketWorkload {
    fn list_modules(&self) -> Vec<&'static ExampleModule> {
        self.market.modules.to_vec()
    }

    fn spawns(&self) -> impl Iterator<Item = &PlannedSpawn> + Send {
        self.market.spawns()
    }

    fn set_start_time(&mut self, start_time: Timestamp) {
        for index in 0..self.market_indexes.len() {
            if let Some(offset_us) = self.get_closing_offset(index) {
                self.add_auction(index, start_time + offset_us);
            }
        }
    }

    fn get_duration_us(&self) -> u64 {
        match &self.source {
            BidSource::Model(model) => model.arrivals.duration_us,
            BidSource::Trace(trace) => trace.bids.last().map_or(0, |bid| bid.offset_us),
        }
    }

    fn get_request_count(&self) -> u64 {
        match &self.source {
            BidSource::Model(model) => model.arrivals.get_count(),
            BidSource::Trace(trace) => trace.bids.len() as u64,
        }
    }

    fn generate_requests(&self) -> impl Iterator<Item = Request<'_>> + Send {
        (0..).zip(self.generate_bids()).map(|(nonce, bid)| {
            let target = self.get_auction(bid.auction_index);
            Request {
                offset_us: bid.offset_us,
                sender: &self.bidder_keys[bid.bidder_index],
                target,
                nonce,
                body: Body::from_payload(
                    self.market.escrows[bid.bidder_index].encode_bid(bid.amount),
                ),
                is_hot: target == self.get_hot_process(bid.offset_us),
            }
        })
    }

    fn get_hot_process(&self, offset_us: u64) -> ProcessId {
        self.get_auction(match &self.source {
            BidSource::Model(model) => model.get_hot_index(offset_us),
            BidSource::Trace(trace) => trace.busiest_auction_index,
        })
    }

    fn list_ranked_processes(&self) -> Vec<ProcessId> {
        (0..self.market_indexes.len()).map(|index| self.get_auction(index)).collect()
    }

    /// A bid is accepted if its auction was open and it beats every bid in a lower slot.
    fn count_accepted(&self, recording: &Recording) -> u64 {
        let mut assigned_slots = recording.assigned_slots.clone();
        assigned_slots.sort_unstable();
        let mut bids = (0..).zip(self.generate_bids());
        let find_timely_bid = |assigned: AssignedSlot| {
            let (_, bid) = bids.find(|(nonce, _)| *nonce == assigned.nonce)?;
            let deadline = self.market.auctions[self.market_indexes[bid.auction_index]].deadline?;
            (assigned.timestamp < deadline).then_some((
                assigned.slot,
                bid.auction_index,
                bid.amount,
            ))
        };
        let mut timely_bids: Vec<_> =
            assigned_slots.into_iter().filter_map(find_timely_bid).collect();
        timely_bids.sort_unstable();
        let (mut prices, mut accepted_count) = (vec![0; self.market_indexes.len()], 0);
        for (_, auction_index, amount) in timely_bids {
            accepted_count += u64::from(amount > prices[auction_index]);
            prices[auction_index] = amount.max(prices[auction_index]);
        }
        accepted_count
    }

    fn check_invariants(
        &self,
        outputs: &[Bytes],
        end_time: Timestamp,
        absent: &Nonces,
    ) -> Vec<String> {
        match self.market.decode_snapshot(outputs) {
            Ok(snapshot) => [
                self.market.check_invariants(&snapshot, end_time),
                self.check_bids(&snapshot, absent),
            ]
            .concat(),
            Err(error) => vec![format!("a process has no valid status: {error}")],
        }
    }
}
