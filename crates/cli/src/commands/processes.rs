//! `veract processes`.

use serde_json::json;
use veract_client::ProcessFilter;
use veract_protocol::PublicKey;

use crate::connection::TimeoutArguments;
use crate::failure::CommandResult;
use crate::module_file::parse_module_hash;
use crate::options::GlobalOptions;

const EXAMPLES: &str = "Examples:
  veract processes --owner $PUBLIC_KEY
  veract processes --module example:ledger --json

Storage gives no proof that the list is complete.";

/// List spawned processes, one per line
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    filter: FilterArguments,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

#[derive(clap::Args)]
pub struct FilterArguments {
    /// Only the processes that this public key spawned, and their descendants
    #[arg(long, value_name = "KEY")]
    owner: Option<PublicKey>,
    /// Only the processes that now run this module: a hash, a .wasm, .js or .ts file, or example:NAME
    #[arg(long)]
    module: Option<String>,
}

impl FilterArguments {
    pub fn resolve_filter(self) -> CommandResult<ProcessFilter> {
        Ok(ProcessFilter {
            owner: self.owner,
            module: self.module.as_deref().map(parse_module_hash).transpose()?,
        })
    }
}

pub fn run(Arguments { filter, timeout }: Arguments, options: &GlobalOptions) -> CommandResult {
    let filter = filter.resolve_filter()?;
    timeout.run_client(options, async |client| {
        let mut search = client.open_process_search(filter, None);
        while let Some(page) = search.read_page().await? {
            if !page.processes.is_empty() {
                options.output.print_lines(
                    &page.processes,
                    |(process, head)| json!({ "process": process, "owner": head.owner, "last_slot": head.slot }),
                    |(process, head)| format!("{process}  last slot {}", head.slot),
                );
            }
        }
        Ok(())
    })
}
