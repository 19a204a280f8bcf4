//! What each command and route claims. `{NAME}` stands for a value of [`super::network`].

use Claim::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Claim {
    /// The values of this field are those of the current state.
    Complete(&'static str),
    /// Like `Complete`, for entries that one replica proves with the certificates of its history.
    Entries(&'static str),
    /// It may be stale, and this field says where it ends.
    Prefix(&'static str),
    /// No later block changes the answer.
    Immutable,
    /// The current state makes the input invalid, and the stale state does not.
    Refused,
    /// Each message that it names is in a log.
    Stored,
    /// It succeeds only with a majority, and is called only without one.
    NeedsMajority,
    /// It describes the nodes that it reaches, and names the others.
    Diagnosis,
    /// It takes or finds a fraud proof, which an honest network lacks. It is not called.
    NeedsFraud,
    /// It and its subcommands work on this machine's files and processes. They are not called.
    Local,
}

impl Claim {
    pub fn is_called(self) -> bool {
        !matches!(self, NeedsFraud | Local)
    }
}

pub const COMMANDS: &[(&str, Claim)] = &[
    ("spawn example:stress --shard 0 --key writer.key", Stored),
    ("send {written} --key writer.key", Stored),
    ("retire {controlled} --key writer.key", Stored),
    ("upgrade {upgraded} incompatible.js --key user.key --timeout 30", Refused),
    ("set-controller {upgraded} {retired} --key user.key", Refused),
    ("log {process}", Prefix("last_slot")),
    ("log {process} --to {slot}", Entries("message_id")),
    ("log {process} --from 2", Entries("message_id")),
    ("results {process} --from 2", Complete("message_id")),
    ("results {process} --failed", Complete("message_id")),
    ("results {process}", Prefix("slot")),
    ("results {process} --to {slot}", Complete("message_id")),
    ("results {process} --from {slot} --to {slot}", Complete("message_id")),
    ("results --owner {owner}", Complete("message_id")),
    ("processes --owner {owner}", Complete("process")),
    ("processes --owner {owner} --module example:stress", Complete("process")),
    ("state {process}", Prefix("slot")),
    ("state {process} --slot {slot}", Complete("state_root")),
    ("query {process}", Prefix("slot")),
    ("dry-run {process} --key user.key", Prefix("slot")),
    ("interface {upgraded}", Immutable),
    ("source {upgraded}", Immutable),
    ("trace {message}", Complete("slot")),
    ("usage --owner {owner}", Complete("slot_count")),
    ("usage --owner {owner} --until {time}", Complete("slot_count")),
    ("audit", Complete("slot_count")),
    ("verify {process}", Prefix("slot")),
    ("verify --message {message}", Complete("valid")),
    ("debug {process} --slot {slot}", Complete("slot")),
    ("dispute export {process} --out {nonce}.bundle", Prefix("slot")),
    ("dispute export-state {process} --out {nonce}.state", Prefix("slot")),
    ("dispute check {process} --slot {slot} --out {nonce}.proof", Complete("valid")),
    ("dispute repair {process}", Complete("last_slot")),
    ("dispute list", NeedsMajority),
    ("dispute refute", NeedsFraud),
    ("dispute submit", NeedsFraud),
    ("dispute fetch", NeedsFraud),
    ("policy show", Complete("module_count")),
    ("pause {process} --key user.key", NeedsMajority),
    ("resume {process} --key user.key", NeedsMajority),
    ("policy bound {process} --payload-bytes 100 --key user.key", NeedsMajority),
    ("policy unthrottle {owner} --key user.key", NeedsMajority),
    ("policy transfer-owner {owner} {other_owner} --key administrator.key", NeedsMajority),
    ("policy limit {owner} --processes 9 --key administrator.key", NeedsMajority),
    ("policy admit {owner} --key administrator.key", NeedsMajority),
    ("policy revoke {owner} --key administrator.key", NeedsMajority),
    ("policy close --key administrator.key", NeedsMajority),
    ("policy open --key administrator.key", NeedsMajority),
    ("network add-node --role compute --host 127.0.0.1", NeedsMajority),
    ("network add-lanes --count 1", NeedsMajority),
    ("network set-site east=compute-0", NeedsMajority),
    ("network set-validator-count 3", NeedsMajority),
    ("network set-address compute-0 --host 127.0.0.2", NeedsMajority),
    ("network rotate-administrator writer.key", NeedsMajority),
    ("network drain-node scheduler-1", NeedsMajority),
    ("network remove-node scheduler-1", NeedsMajority),
    ("network restart --command true --timeout 20", NeedsMajority),
    ("network status", Diagnosis),
    ("backup --config stale/nodes/{stale_name}/node.toml --out {nonce}.backup", NeedsMajority),
    ("network init", Local),
    ("network accept-data-loss", Local),
    ("restore", Local),
    ("cluster", Local),
    ("node", Local),
    ("key", Local),
    ("demo", Local),
    ("bench", Local),
    ("new", Local),
    ("build", Local),
    ("test", Local),
    ("completions", Local),
];

pub const ROUTES: &[(&str, Claim)] = &[
    ("GET /v1/genesis", Immutable),
    ("GET /v1/registry?after_version=0", Prefix("version")),
    ("GET /v1/reports?nonce=1&process={process}", Complete("last_slot")),
    ("GET /v1/network", Diagnosis),
    ("GET /v1/health", Diagnosis),
    ("GET /v1/policy", Prefix("registry_version")),
    (r#"POST /v1/policy/commands {"command":"{signed_command}"}"#, NeedsMajority),
    (r#"POST /v1/messages {"message":"{signed_message}"}"#, Stored),
    (r#"POST /v1/messages/batch {"messages":["{signed_message}"]}"#, Stored),
    ("GET /v1/messages/{message}", Complete("slot")),
    ("GET /v1/messages/{message}/cascade", Complete("slot")),
    ("GET /v1/messages/{message}/bundle", Complete("valid")),
    ("GET /v1/processes", Complete("process")),
    ("GET /v1/processes/search?owner={owner}", Complete("process")),
    ("GET /v1/processes/{process}", Prefix("last_slot")),
    ("GET /v1/processes/{process}/state", Prefix("slot")),
    ("GET /v1/processes/{upgraded}/code", Complete("module")),
    ("POST /v1/processes/{process}/query @empty", Prefix("slot")),
    ("POST /v1/processes/{process}/query/file?slot={slot} @empty", Complete("slot")),
    ("POST /v1/processes/{process}/dry-run?sender={owner} @empty", Prefix("slot")),
    ("GET /v1/processes/{process}/checkpoints", Immutable),
    ("GET /v1/processes/{process}/log", Prefix("last_slot")),
    ("GET /v1/processes/{process}/log/events", Prefix("cursor")),
    ("GET /v1/processes/{process}/results", Prefix("last_slot")),
    ("GET /v1/processes/{process}/results?from={slot}&to={slot}", Complete("message_id")),
    ("GET /v1/processes/{process}/results/events", Prefix("cursor")),
    ("GET /v1/processes/{process}/bundle?slot={slot}", Entries("state_root")),
    ("GET /v1/processes/{process}/refuted", NeedsMajority),
    ("GET /v1/results?owner={owner}", Complete("message_id")),
    ("GET /v1/results/events?owner={owner}", Prefix("cursor")),
    ("POST /v1/modules @counter.wasm", NeedsMajority),
    ("GET /v1/modules/{module}", Immutable),
    ("GET /v1/fraud-proofs", NeedsMajority),
    ("GET /v1/fraud-proofs/{proof}", NeedsFraud),
    ("POST /v1/fraud-proofs", NeedsFraud),
];
