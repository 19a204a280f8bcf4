//! The client against mock nodes that fail, stall and lie.

mod backlog;
mod feed;
mod former_leader;
mod histories;
mod model;
mod objects;
mod proxy;
mod reads;
mod recovery;
mod refusals;
mod server;
mod settlement;
mod slow_links;
mod submission;
mod timing;

use std::time::Duration;

use veract_client::Client;
use veract_protocol::ClientMessage;
use veract_protocol::testing::derive_key;

/// The timeout of calls that are expected to fail by it.
const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Signs a message to shard 0 whose cascade is a binary tree with `level_count` levels.
fn sign_tree(client: &Client, level_count: u8) -> ClientMessage {
    client.sign_message(&derive_key("sender"), model::build_process(0), vec![level_count - 1])
}
