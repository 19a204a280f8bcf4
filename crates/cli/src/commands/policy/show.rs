//! `veract policy show`.

use veract_protocol::policy::{Bound, Bounds, OwnerView, PolicyView};
use veract_protocol::{ProcessId, PublicKey};

use crate::connection::TimeoutArguments;
use crate::failure::CommandResult;
use crate::options::GlobalOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// Show only the rules that can apply to this process, and its owner
    #[arg(conflicts_with = "owner")]
    process: Option<ProcessId>,
    /// Show only the rules that can apply to this public key
    #[arg(long, value_name = "KEY")]
    owner: Option<PublicKey>,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    arguments.timeout.run_client(options, async |client| {
        let owner = match arguments.process {
            Some(process) => Some(client.get_owner(process).await?),
            None => arguments.owner,
        };
        let mut view = client.get_current_registry().await?.policy().build_view(owner);
        view.processes.retain(|rules| arguments.process.is_none_or(|id| id == rules.process));
        let mut result = serde_json::json!(view);
        result["owner"] = serde_json::json!(owner);
        options.output.print_result(&result, || format_policy(&view, owner));
        Ok(())
    })
}

fn format_policy(view: &PolicyView, selected_owner: Option<PublicKey>) -> String {
    let mut lines = vec![match view.closed {
        true => "The network is closed: only admitted keys upload and spawn.".to_owned(),
        false => "The network is open: every key uploads and spawns.".to_owned(),
    }];
    let mut add_section = |heading: String, rules: Vec<String>| {
        lines.push(heading);
        lines.extend(rules.iter().map(|rule| format!("  {rule}")));
    };
    for owner in &view.owners {
        add_section(format!("owner {}", owner.owner), list_owner_rules(owner, view.closed));
    }
    if let Some(owner) = selected_owner.filter(|_| view.owners.is_empty()) {
        add_section(format!("owner {owner}"), Vec::new());
    }
    for rules in &view.processes {
        let pause = rules.paused.then(|| "paused".to_owned());
        add_section(
            format!("process {}, signed by {}", rules.process, rules.signer),
            pause
                .into_iter()
                .chain(rules.stranger_bounds.map(|bounds| format_bounds(bounds, "inherited")))
                .collect(),
        );
    }
    lines.join("\n")
}

fn list_owner_rules(owner: &OwnerView, is_closed: bool) -> Vec<String> {
    let limits = [
        (owner.limits.bytes_per_second, "bytes per second"),
        (owner.limits.max_processes, "processes"),
        (owner.limits.max_modules, "modules"),
        (owner.limits.max_cascade_bytes, "bytes per cascade"),
    ];
    let mut rules = vec![format!("uploaded modules: {}", owner.module_count)];
    let transfer = owner.transferred_to.map(|key| format!("transferred to {key}"));
    rules.extend(transfer.or(owner.revoked.then(|| "revoked".to_owned())));
    rules.extend(is_closed.then(|| format!("admitted: {}", owner.admitted)));
    rules.extend(
        limits.iter().filter_map(|(limit, unit)| Some(format!("limit: {} {unit}", (*limit)?))),
    );
    let format_bounds = |bounds| format_bounds(bounds, "default");
    rules.extend(owner.stranger_bounds.map(format_bounds));
    let administrator_bounds = owner.administrator_stranger_bounds.map(format_bounds);
    rules.extend(
        administrator_bounds.map(|bounds| format!("the administrator's bounds on {bounds}")),
    );
    rules.extend(owner.runaways.iter().map(|runaway| format!("throttled: {runaway}")));
    rules.extend(owner.hold.as_ref().map(|hold| format!("held: {hold}")));
    rules
}

pub(super) fn format_bounds(bounds: Bounds, inherited_text: &str) -> String {
    let [payload_bytes, rate] =
        [bounds.max_payload_bytes, bounds.messages_per_second].map(|bound| match bound {
            Bound::AtMost(maximum) => maximum.to_string(),
            Bound::Unlimited => "unlimited".to_owned(),
            Bound::Inherited => inherited_text.to_owned(),
        });
    format!("strangers: {payload_bytes} payload bytes, {rate} messages per second")
}
