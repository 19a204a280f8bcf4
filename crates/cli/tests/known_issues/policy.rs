//! The rules of policy.

use veract_protocol::admission::ShardState;
use veract_protocol::policy::{ClientLimiter, PolicyAction, Scope};
use veract_protocol::testing::{TestNetwork, derive_key};
use veract_protocol::{Action, Body, ClientMessage, Parameters, ShardId};

#[test]
fn stranger_cannot_write_to_the_log_of_a_paused_immutable_process() {
    let mut network = TestNetwork::new(Parameters::default());
    let module = network.upload_module(b"module");
    let spawn = network.sign_spawn(&derive_key("owner"), ShardId(0), module, b"");
    let (process, mut state) = (spawn.target, ShardState::new(network.registry.network_id()));
    state.append_entry(&network.build_entry(spawn.into()), state.get_head(process));
    network.change_policy("administrator", PolicyAction::Pause(Scope::Process(process))).unwrap();
    let message = network.sign_message(&derive_key("stranger"), process, b"");
    let is_refused = |action| {
        let message = ClientMessage { body: Body::new(action, vec![0; 1_024]), ..message.clone() };
        ClientLimiter::check_rules(network.registry.policy(), &state, &message.into()).is_err()
    };
    assert!(is_refused(Action::Message));
    expect_failure!(assert!(is_refused(Action::Retire)));
}
