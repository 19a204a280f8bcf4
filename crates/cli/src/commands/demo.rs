//! `veract demo`.

use std::collections::HashMap;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, anyhow};
use futures::future::try_join_all;
use serde::Serialize;
use veract_client::{Cascade, Client};
use veract_cluster::{Cluster, Layout};
use veract_examples::market::{MODULES, Market};
use veract_gateway::view::CascadeView;
use veract_protocol::limits::DEFAULT_TTL;
use veract_protocol::{MessageId, SecretKey, ShardId};
use veract_verifier::Level;

use super::block_on;
use crate::connection::connect_client;
use crate::display::{format_bytes, format_excerpt, format_tree};
use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;
use crate::output::Output;

const OPENING_BALANCE: u64 = 1_000;
const BIDS: [(&str, u64); 2] = [("Alice", 100), ("Bob", 120)];

/// Settle a bid on a temporary cluster, show its cascade, and verify it as an outsider
#[derive(clap::Args)]
pub struct Arguments {}

#[derive(Serialize)]
struct Report {
    message_id: MessageId,
    slot: u64,
    settlement_ms: f64,
    valid: bool,
    level: Level,
    #[serde(flatten)]
    cascade: CascadeView,
}

pub fn run(_: Arguments, options: &GlobalOptions) -> CommandResult {
    let (layout, output) = (Layout::default(), options.output);
    output.print_text(format_args!(
        "Starting {} schedulers, {} compute units and {} storage nodes, each in its own OS process.",
        layout.scheduler_count, layout.compute_count, layout.storage_count
    ));
    let executable =
        std::env::current_exe().context("cannot find this executable").or_unavailable()?;
    let cluster =
        Cluster::start_temporary(&executable, &std::env::temp_dir(), &layout).or_unavailable()?;
    let report = block_on(run_auction(&cluster.network_file(), output))?;
    drop(cluster);
    output.print_result(&report, || {
        "\nThe cluster is stopped and deleted. Run `veract cluster up` for one that stays."
            .to_owned()
    });
    Ok(())
}

async fn run_auction(network_file: &Path, output: Output) -> CommandResult<Report> {
    let options = GlobalOptions { network: Some(network_file.to_owned()), output };
    let client = connect_client(&options).await?;
    let bidders = BIDS.map(|_| SecretKey::generate());
    let market = create_market(&client, &bidders).await?;
    output.print_text(
        "Spawned an auction, two price bots, and escrow agents for the seller and two bidders.",
    );

    let auction = market.auctions[0].spawn.process;
    let place_bid = async |index: usize| -> CommandResult<_> {
        let ((name, amount), started_at) = (BIDS[index], Instant::now());
        let bid =
            client.sign_message(&bidders[index], auction, market.escrows[index].encode_bid(amount));
        let (assigned, cascade) = client.settle(bid).await?;
        let settlement_ms = started_at.elapsed().as_secs_f64() * 1e3;
        output.print_text(format_args!(
            "{name} bids {amount}: {} messages over {} hops, settled in {settlement_ms:.1} ms.",
            cascade.messages().len(),
            cascade.get_depth()
        ));
        Ok((assigned.slot(), cascade, settlement_ms))
    };
    place_bid(0).await?;
    let (slot, cascade, settlement_ms) = place_bid(1).await?;
    output.print_text(format_args!("\n{}\n", describe_cascade(&client, &market, &cascade).await?));
    let status = client.query(auction, None, "status").await?;
    output.print_text(format_args!(
        "The auction's committee attests: {}",
        format_bytes(&status.value.output)
    ));

    let level = verify_as_outsider(&options, &cascade).await?;
    Ok(Report {
        message_id: cascade.root().message_id,
        slot,
        settlement_ms,
        valid: true,
        level,
        cascade: (&cascade).into(),
    })
}

/// Spawns the market on consecutive shards, so that a bid crosses schedulers and committees.
async fn create_market(client: &Client, bidders: &[SecretKey; 2]) -> CommandResult<Market> {
    try_join_all(MODULES.iter().map(|module| client.upload_module(module.bytes))).await?;
    let operator = SecretKey::generate();
    let mut market = Market::new(operator.public_key());
    for (shard, bidder) in (0..).zip(bidders) {
        market.add_escrow(ShardId(shard), bidder.public_key(), OPENING_BALANCE);
    }
    let seller = market.add_escrow(ShardId(2), operator.public_key(), 0);
    market.add_bot(ShardId(3));
    let price_bot = market.add_bot(ShardId(4));
    market.add_auction(ShardId(5), seller, price_bot, None);
    let (network_id, expires_at) =
        (client.registry().network_id(), client.get_network_time() + DEFAULT_TTL);
    try_join_all(
        market.spawns().map(|spawn| client.settle(spawn.sign(network_id, &operator, expires_at))),
    )
    .await?;
    Ok(market)
}

/// Returns the tree of `cascade`, with the market's names for its processes and messages.
async fn describe_cascade(
    client: &Client,
    market: &Market,
    cascade: &Cascade,
) -> CommandResult<String> {
    let escrow_names = BIDS.iter().map(|(name, _)| format!("{name}'s escrow"));
    let names = escrow_names
        .chain(["seller's escrow", "index bot", "price bot", "auction"].map(String::from));
    let process_names: HashMap<_, _> =
        market.spawns().map(|spawn| spawn.process).zip(names).collect();
    let mut lines = HashMap::new();
    for result in cascade.results() {
        let assigned = client.find_message(result.message_id, Some(result.process)).await?;
        let (_, message_name) = market
            .describe_message(result.process, assigned.entry().message.payload())
            .unwrap_or_default();
        let process_name =
            process_names.get(&result.process).map_or("unknown process", String::as_str);
        let line = format!(
            "{message_name} -> {process_name}, slot {}  {}",
            result.slot,
            format_excerpt(&result.outcome.output)
        );
        lines.insert(result.message_id, line.trim_end().to_owned());
    }
    Ok(format_tree(cascade, |message| lines[&message.message_id].clone()))
}

/// Replays the cascade with a new client that has only the genesis file, and compares the results.
async fn verify_as_outsider(options: &GlobalOptions, cascade: &Cascade) -> CommandResult<Level> {
    let (outsider, message_id) = (connect_client(options).await?, cascade.root().message_id);
    let report = outsider
        .run_verifier(move |verifier| verifier.verify_cascade(message_id, Level::Full))
        .await
        .or_check_failed()?;
    let replayed: HashMap<_, _> = report
        .messages
        .iter()
        .map(|message| (message.message_id, (message.slot, message.status)))
        .collect();
    let attested: HashMap<_, _> = cascade
        .results()
        .map(|result| (result.message_id, (result.slot, result.outcome.status)))
        .collect();
    if replayed != attested || !report.is_settled() {
        return Err(Failure::check_failed(anyhow!(
            "replay of message {message_id} differs from its attested cascade"
        )));
    }
    options.output.print_text(format_args!(
        "Verified at level {}: an outsider with only the genesis file replayed the stored logs, and got \
         the same {} messages without trusting any compute unit.",
        report.level,
        report.messages.len()
    ));
    Ok(report.level)
}
