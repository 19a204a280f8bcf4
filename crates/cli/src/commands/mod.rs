//! Subcommands. Each module exports `Arguments`, whose doc comment is the help text, and
//! `run(Arguments, &GlobalOptions) -> CommandResult`.

mod audit;
mod audit_network;
mod backup;
mod bench;
mod build;
mod cluster;
mod completions;
mod debug;
mod demo;
mod dispute;
mod dry_run;
mod interface;
mod key;
mod log;
mod network;
mod new;
mod node;
mod pause;
mod policy;
mod processes;
mod query;
mod restore;
mod results;
mod resume;
mod retire;
mod send;
mod set_controller;
mod source;
mod spawn;
mod state;
mod test;
mod trace;
mod upgrade;
mod usage;
mod verify;

use crate::failure::{Classify, CommandResult};
use crate::options::GlobalOptions;

macro_rules! define_commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($variant($module::Arguments),)*
        }

        impl Command {
            pub fn run(self, options: &GlobalOptions) -> CommandResult {
                match self {
                    $(Self::$variant(arguments) => $module::run(arguments, options),)*
                }
            }
        }
    };
}

// In the order of `veract --help`.
define_commands! {
    Demo => demo,
    Spawn => spawn,
    Send => send,
    Log => log,
    Results => results,
    Processes => processes,
    State => state,
    Query => query,
    DryRun => dry_run,
    Interface => interface,
    Source => source,
    Trace => trace,
    Upgrade => upgrade,
    SetController => set_controller,
    Retire => retire,
    Pause => pause,
    Resume => resume,
    Policy => policy,
    Usage => usage,
    Cluster => cluster,
    Node => node,
    Network => network,
    Key => key,
    Backup => backup,
    Restore => restore,
    Verify => verify,
    Audit => audit,
    Dispute => dispute,
    New => new,
    Build => build,
    Test => test,
    Debug => debug,
    Bench => bench,
    Completions => completions,
}

/// Runs the asynchronous part of a command on a new multi-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = CommandResult<T>>) -> CommandResult<T> {
    let runtime = tokio::runtime::Runtime::new().or_unavailable()?;
    let result = runtime.block_on(future);
    stop_runtime(runtime);
    result
}

/// Joins the runtime's threads, unless one is blocked. glibc's `pthread_detach` can crash on a thread that
/// is just exiting, and `shutdown_background` detaches all of them then.
pub fn stop_runtime(runtime: tokio::runtime::Runtime) {
    runtime.shutdown_timeout(std::time::Duration::from_millis(100));
}
