//! `veract state`.

use veract_gateway::view::StateView;

use crate::connection::TimeoutArguments;
use crate::failure::CommandResult;
use crate::input::StateArguments;
use crate::options::GlobalOptions;

const EXAMPLES: &str = "Examples:
  veract state $PROCESS
  veract state $PROCESS --slot 42 --json";

/// Print the state root that the process's committee attests
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    state: StateArguments,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(Arguments { state, timeout }: Arguments, options: &GlobalOptions) -> CommandResult {
    timeout.run_client(options, async |client| {
        let answer = client.read_state(state.process, state.slot).await?;
        options.output.print_result(&StateView::from(&answer), || {
            let registry = client.registry();
            let signers =
                answer.statements.iter().filter_map(|signed| registry.get_node(signed.signer).ok());
            let names: Vec<_> = signers.map(|node| node.name.as_str()).collect();
            format!(
                "slot {} has state root {}, attested by {}",
                answer.slot,
                answer.value,
                names.join(", ")
            )
        });
        Ok(())
    })
}
