//! `veract network`.

mod accept_data_loss;
mod add_lanes;
mod add_node;
pub(super) mod administrator;
mod full_copies;
mod init;
mod loss_check;
mod remove_node;
mod restart;
mod rotate_administrator;
mod set_address;
mod set_site;
pub(super) mod set_validator_count;
mod status;
mod unchecked_nodes;

use crate::failure::CommandResult;
use crate::options::GlobalOptions;

/// Set up, change and inspect a network of any number of hosts
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Turn an inventory into the genesis file, keys and node configurations
    Init(init::Arguments),
    /// Show leaders, lag, backlog and gated members
    Status,
    /// Register a node and write its configuration
    AddNode(add_node::Arguments),
    /// Append lanes and shards, so that added nodes get new processes
    AddLanes(add_lanes::Arguments),
    /// Record the region or data centre of nodes, so that work is placed close together
    SetSite(set_site::Arguments),
    /// Set how many storage nodes decode, check and serve each lane
    SetValidatorCount(set_validator_count::Arguments),
    /// Change the host or port at which a node is reached
    SetAddress(set_address::Arguments),
    /// Replace the administrator's key
    RotateAdministrator(rotate_administrator::Arguments),
    /// Move a node's work to other nodes, permanently
    DrainNode(remove_node::Arguments),
    /// Drain a node, then make all nodes refuse its key
    RemoveNode(remove_node::Arguments),
    /// Restart nodes one at a time with a shell command, waiting for each to catch up
    Restart(restart::Arguments),
    /// Let a storage node leave its restart gate without the members that it waits for
    AcceptDataLoss(accept_data_loss::Arguments),
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    use super::block_on;
    match arguments.command {
        Command::Init(arguments) => init::run(arguments, options),
        Command::Status => status::run(options),
        Command::AddNode(arguments) => block_on(add_node::run(arguments, options)),
        Command::AddLanes(arguments) => block_on(add_lanes::run(arguments, options)),
        Command::SetSite(arguments) => block_on(set_site::run(arguments, options)),
        Command::SetValidatorCount(arguments) => {
            block_on(set_validator_count::run(arguments, options))
        }
        Command::SetAddress(arguments) => block_on(set_address::run(arguments, options)),
        Command::RotateAdministrator(arguments) => {
            block_on(rotate_administrator::run(arguments, options))
        }
        Command::DrainNode(arguments) => block_on(remove_node::run_drain(arguments, options)),
        Command::RemoveNode(arguments) => block_on(remove_node::run_remove(arguments, options)),
        Command::Restart(arguments) => restart::run(arguments, options),
        Command::AcceptDataLoss(arguments) => accept_data_loss::run(arguments, options),
    }
}
