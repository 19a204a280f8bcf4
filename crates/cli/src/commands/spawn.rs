//! `veract spawn`.

use std::path::Path;
use std::time::Duration;

use anyhow::anyhow;
use veract_client::{Cascade, Client};
use veract_protocol::limits::{MAX_FUEL_PER_MESSAGE, MAX_MEMORY_PAGES};
use veract_protocol::{ProcessLimits, ShardId, Spawn, Status, hash_object};

use crate::connection::TimeoutArguments;
use crate::control::{ControllerArgument, check_upgradable, suggest_override};
use crate::display::format_outcome;
use crate::failure::{Classify, CommandResult};
use crate::input::{KeyArguments, PayloadArguments};
use crate::message_template::MessageTemplate;
use crate::module_file::read_module;
use crate::options::GlobalOptions;
use crate::submission::SubmissionArguments;

/// Without `--wait`, time spent on learning whether to warn of a failed initialization.
const INITIALIZATION_TIMEOUT: Duration = Duration::from_secs(1);

const EXAMPLES: &str = "Examples:
  PROCESS=$(veract spawn example:counter)
  veract spawn ledger.wasm --scheduler scheduler-1 --data 'supply 1000' --wait";

/// Upload a module, start a process of it, and print the process id
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// A .wasm, .js or .ts file, or example:NAME
    module: String,
    /// Scheduler that orders the process's messages while it is healthy [default: any]
    #[arg(long, value_name = "NAME")]
    scheduler: Option<String>,
    /// Shard of the process. --scheduler with a --nonce of your own needs it [default: any]
    #[arg(long, value_name = "N")]
    shard: Option<u16>,
    /// Fewest compute units that execute the process; `network add-lanes` adds larger committees
    #[arg(long, value_name = "N", conflicts_with_all = ["scheduler", "shard"])]
    committee_size: Option<u8>,
    #[command(flatten)]
    payload: PayloadArguments,
    /// Who may upgrade or retire the process: `self` (the signing key), a public key or a process id
    #[arg(long, value_name = "self|KEY", default_value = "none")]
    controller: ControllerArgument,
    /// Accept a controller for a module that cannot export its state: it can only retire the process
    #[arg(long)]
    allow_final: bool,
    /// Accept a controlling process that does not exist yet
    #[arg(long)]
    allow_missing: bool,
    /// Memory limit in pages of 64 KiB
    #[arg(long, value_name = "COUNT", default_value_t = ProcessLimits::default().memory_pages,
        value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_MEMORY_PAGES)))]
    memory_pages: u32,
    /// Fuel limit of each message
    #[arg(long, value_name = "FUEL", default_value_t = ProcessLimits::default().fuel_per_message,
        value_parser = clap::value_parser!(u64).range(1..=MAX_FUEL_PER_MESSAGE))]
    fuel_per_message: u64,
    #[command(flatten)]
    submission: SubmissionArguments,
    #[command(flatten)]
    key: KeyArguments,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let Arguments { memory_pages, fuel_per_message, submission, committee_size, .. } = arguments;
    let module = read_module(Path::new(""), &arguments.module)?;
    let payload = arguments.payload.read_input()?.encode_for_module(&module)?;
    let key = arguments.key.read_key()?;
    arguments.timeout.run_client(options, async |client| {
        let limits = ProcessLimits { memory_pages, fuel_per_message };
        let controller = arguments.controller.resolve(key.public_key());
        let (scheduler, shard) = (arguments.scheduler, arguments.shard.map(ShardId));
        let prepare = async || {
            if let Some(shard) = shard {
                check_shard(client, shard, scheduler.as_deref()).await?;
            }
            if !arguments.allow_missing {
                let check = client.check_controller(controller).await;
                suggest_override(check, "--allow-missing spawns nevertheless")?;
            }
            client.upload_module_as(&key, module.clone()).await?;
            // After the upload, whose error says more about an invalid module.
            if controller.is_some() && !arguments.allow_final {
                check_upgradable(&module)?;
            }
            Ok(())
        };
        let spawn =
            Spawn { limits, controller, ..Spawn::new(hash_object(&module), key.public_key()) };
        let template = MessageTemplate::Spawn {
            spawn,
            payload,
            scheduler: scheduler.clone(),
            shard,
            committee_size,
        };
        let receipt = submission.submit_message(client, &key, &template, prepare).await?;
        receipt.print(options.output, receipt.assigned.entry().process().to_string());
        if let Some(cascade) = &receipt.cascade {
            return check_initialization(cascade).or_check_failed();
        }
        let cascade =
            tokio::time::timeout(INITIALIZATION_TIMEOUT, client.trace_partially(&receipt.assigned))
                .await;
        if let Ok(Ok((cascade, _))) = cascade
            && let Err(error) = check_initialization(&cascade)
        {
            options.output.print_progress(format_args!("warning: {error}"));
        }
        Ok(())
    })
}

/// Refuses a `shard` that does not exist, or whose home is not `scheduler`.
async fn check_shard(client: &Client, shard: ShardId, scheduler: Option<&str>) -> CommandResult {
    let registry = client.get_current_registry().await?;
    let shard_count = registry.parameters().open_shard_count();
    if shard.0 >= shard_count {
        return Err(anyhow!("--shard is {shard}, expected less than {shard_count}"))
            .or_invalid_input();
    }
    let home = registry.get_home(shard).and_then(|id| registry.get_node(id).ok());
    match scheduler.filter(|name| home.is_none_or(|home| home.name != *name)) {
        Some(name) => Err(anyhow!("--scheduler {name:?} is not the home of --shard {shard}"))
            .or_invalid_input(),
        None => Ok(()),
    }
}

fn check_initialization(cascade: &Cascade) -> anyhow::Result<()> {
    match cascade.root().result().filter(|result| result.outcome.status != Status::Success) {
        Some(result) => Err(anyhow!("initialization failed: {}", format_outcome(&result.outcome))),
        None => Ok(()),
    }
}
