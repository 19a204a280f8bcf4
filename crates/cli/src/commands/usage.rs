//! `veract usage`.

use veract_protocol::{PublicKey, Timestamp};
use veract_verifier::{OwnerUsage, UsageTotals};

use super::block_on;
use crate::connection::connect_verifying_client;
use crate::failure::CommandResult;
use crate::options::GlobalOptions;
use crate::verification::build_progress_printer;

const EXAMPLES: &str = "Examples:
  veract usage --json
  veract usage --owner $PUBLIC_KEY --until $(date --date 2027-01-01 +%s)000000

It reads and checks the whole history, like `veract audit`, and trusts no compute unit.";

/// Print each owner's cumulative slots, fuel and stored bytes, recomputed from the logs
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Replay only the processes of this public key, and of the owners that were transferred to it
    #[arg(long, value_name = "KEY")]
    owner: Option<PublicKey>,
    /// Count only the slots up to this past time in microseconds since the Unix epoch, so that others get the same figures
    #[arg(long, value_name = "MICROSECONDS")]
    until: Option<Timestamp>,
}

pub fn run(Arguments { owner, until }: Arguments, options: &GlobalOptions) -> CommandResult {
    block_on(async {
        let client = connect_verifying_client(options).await?;
        let print_progress = build_progress_printer(options.output, "blocks");
        let owners = client.compute_usage(owner, until, print_progress).await?;
        if !owners.is_empty() {
            options.output.print_lines(&owners, OwnerUsage::clone, format_usage);
        }
        Ok(())
    })
}

fn format_usage(OwnerUsage { owner, transferred_to, totals }: &OwnerUsage) -> String {
    let UsageTotals { process_count, slot_count, fuel, stored_bytes } = totals;
    let transfer = transferred_to.map(|key| format!("  transferred to {key}")).unwrap_or_default();
    format!(
        "{owner}  processes {process_count}  slots {slot_count}  fuel {fuel}  stored bytes {stored_bytes}{transfer}"
    )
}
