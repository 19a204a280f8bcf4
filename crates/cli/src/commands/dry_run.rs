//! `veract dry-run`.

use veract_gateway::view::DryRunView;
use veract_interface::Role;
use veract_protocol::{PublicKey, Timestamp};

use crate::connection::TimeoutArguments;
use crate::display::{format_effects, format_excerpt, format_time};
use crate::failure::CommandResult;
use crate::input::{KeyArguments, PayloadArguments, StateArguments};
use crate::json_payload::DecodedEffects;
use crate::options::GlobalOptions;

const EXAMPLES: &str = "Examples:
  veract dry-run $PROCESS --data 'transfer bob 10'
  veract dry-run $PROCESS --data-hex 00ff --sender $PUBLIC_KEY --slot 42";

/// Show what a message would output and send, without storing it
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    state: StateArguments,
    #[command(flatten)]
    payload: PayloadArguments,
    /// Public key that the process sees as the sender [default: that of --key]
    #[arg(long, value_name = "PUBLIC_KEY")]
    sender: Option<PublicKey>,
    /// Time of the message in microseconds since the Unix epoch, unless the slot's is later
    /// [default: now, or with --slot the time of that slot]
    #[arg(long, value_name = "MICROSECONDS")]
    timestamp: Option<Timestamp>,
    #[command(flatten)]
    key: KeyArguments,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(
    Arguments { state, payload, sender, timestamp, key, timeout }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let input = payload.read_input()?;
    let sender = sender.map_or_else(|| key.read_key().map(|key| key.public_key()), Ok)?;
    timeout.run_client(options, async |client| {
        let slot = Some(client.pin_slot(state.process, state.slot).await?);
        let (payload, interface) =
            input.encode_for_process(client, state.process, slot, Role::Message).await?;
        let min_timestamp = match timestamp {
            Some(timestamp) => timestamp,
            None => client.select_dry_run_time(state.slot).await?,
        };
        let answer = client.dry_run_at(state.process, slot, min_timestamp, sender, payload).await?;
        let decoded = DecodedEffects::new(
            interface.as_ref(),
            Role::Output,
            &answer.value.outcome,
            &answer.value.events,
        );
        options.output.print_result(&decoded.annotate(&DryRunView::from(&answer)), || {
            let mut lines = vec![format!(
                "after slot {}, at {}: {}",
                answer.slot,
                format_time(answer.value.timestamp),
                format_effects(&answer.value.outcome, &answer.value.timers, &answer.value.events)
            )];
            lines.extend(decoded.format_lines());
            lines.extend(answer.value.outbox.iter().map(|(target, body)| {
                let action = if body.spawn().is_some() { "spawns" } else { "sends to" };
                format!("{action} {target}: {}", format_excerpt(&body.payload))
            }));
            lines.join("\n")
        });
        Ok(())
    })
}
