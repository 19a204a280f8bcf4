//! A policy command applies at most once, and never after its refusal.

use serde_json::json;
use veract_client::{Client, ClientError};
use veract_config::read_key_file;
use veract_protocol::SecretKey;
use veract_protocol::policy::{
    OwnerLimits, PolicyAction, PolicyCommand, PolicyConfirmation, Scope, StrangerBounds,
};

use crate::Fixture;

fn read_administrator_key(fixture: &Fixture) -> SecretKey {
    read_key_file(&fixture.cluster.directory().administrator_key_file()).unwrap()
}

#[tokio::test]
async fn repeated_command_is_recognized_after_a_later_one_of_its_key() {
    let fixture = Fixture::start();
    let (client, administrator, owner) =
        (&fixture.client, read_administrator_key(&fixture), fixture.key.public_key());
    let network_id = client.registry().network_id();
    let admission =
        PolicyCommand::sign(network_id, &administrator, 0, PolicyAction::SetAdmitted(owner, true));
    let version = client.submit_policy_command(admission.clone()).await.unwrap();
    client.change_policy(&administrator, PolicyAction::SetAdmitted(owner, false)).await.unwrap();
    assert_eq!(client.submit_policy_command(admission).await, Ok(version));
    let registry = client.get_current_registry().await.unwrap();
    assert!(registry.policy().find_owner(&owner).unwrap().is_revoked);
}

#[tokio::test]
async fn action_is_derived_again_when_another_command_comes_first() {
    let fixture = Fixture::start();
    let (administrator, owner) = (read_administrator_key(&fixture), fixture.key.public_key());
    let key_file = fixture.cluster.directory().administrator_key_file();
    let mut is_overtaken = false;
    let change = fixture.client.change_policy_with(&administrator, |policy| {
        if !std::mem::replace(&mut is_overtaken, true) {
            let key = key_file.to_str().unwrap();
            fixture.run_text(&[
                "policy",
                "limit",
                &owner.to_string(),
                "--modules",
                "7",
                "--key",
                key,
            ]);
        }
        let current = policy.find_owner(&owner).map(|rules| rules.limits).unwrap_or_default();
        PolicyAction::SetLimits(owner, OwnerLimits { max_processes: Some(9), ..current })
    });
    change.await.unwrap();
    let limits = fixture.client.registry().policy().find_owner(&owner).unwrap().limits;
    assert_eq!((limits.max_modules, limits.max_processes), (Some(7), Some(9)));
}

#[test]
fn concurrent_limit_commands_keep_each_others_limits() {
    let fixture = Fixture::start();
    let (key_file, owner) = (
        fixture.cluster.directory().administrator_key_file(),
        fixture.key.public_key().to_string(),
    );
    let options = ["--processes", "--modules", "--bytes-per-second", "--cascade-bytes"];
    let children = Vec::from_iter((70_001..).zip(options).map(|(value, option)| {
        let arguments = [
            "policy",
            "limit",
            &owner,
            option,
            &value.to_string(),
            "--key",
            key_file.to_str().unwrap(),
        ];
        fixture.build_command(&arguments).stdout(std::process::Stdio::null()).spawn().unwrap()
    }));
    assert!(children.into_iter().all(|mut child| child.wait().unwrap().success()));
    let rules = fixture.run_json(&["policy", "show", "--owner", &owner]).to_string();
    assert!((70_001..70_005).all(|value| rules.contains(&format!(":{value}"))), "{rules}");
}

/// Submits `action` with and without a confirmation, before and after the administrator's `permission`.
async fn assert_refusal_is_final(
    client: &Client,
    (key, action): (&SecretKey, PolicyAction),
    (administrator, permission): (&SecretKey, PolicyAction),
) {
    let registry = client.get_current_registry().await.unwrap();
    let (network_id, sequence) =
        (registry.network_id(), registry.policy().get_next_sequence(&key.public_key()));
    let command = PolicyCommand::sign(network_id, key, sequence, action);
    let confirmation = PolicyConfirmation::sign(network_id, key, &command, registry.version());
    let assert_refused = async || {
        for confirmation in [None, Some(confirmation)] {
            let outcome =
                client.submit_confirmed_policy_command(command.clone(), confirmation).await;
            assert!(matches!(outcome, Err(ClientError::Rejected(_))), "{action:?}: {outcome:?}");
        }
    };
    assert_refused().await;
    client.change_policy(administrator, permission).await.unwrap();
    assert_refused().await;
    client.change_policy(key, action).await.unwrap();
}

#[tokio::test]
async fn refused_command_stays_refused_when_its_key_gains_the_permission() {
    use PolicyAction::*;
    let fixture = Fixture::start();
    let (client, administrator) = (&fixture.client, &read_administrator_key(&fixture));
    let process = fixture.spawn_example(&veract_examples::COUNTER, 0).await;
    for scope in [Scope::Process(process), Scope::Owner(fixture.key.public_key())] {
        client.pause(administrator, scope).await.unwrap();
        assert_refusal_is_final(
            client,
            (&fixture.key, Resume(scope)),
            (administrator, Resume(scope)),
        )
        .await;
    }
    client.change_policy(administrator, SetClosed(true)).await.unwrap();
    let keys = [SecretKey::generate(), SecretKey::generate()];
    for (key, permission) in
        keys.iter().zip([SetAdmitted(keys[0].public_key(), true), SetClosed(false)])
    {
        assert_refusal_is_final(
            client,
            (key, Unthrottle(key.public_key())),
            (administrator, permission),
        )
        .await;
    }
}

#[tokio::test]
async fn command_with_a_later_sequence_has_an_unknown_outcome() {
    let fixture = Fixture::start();
    let (network_id, scope) =
        (fixture.client.registry().network_id(), Scope::Owner(fixture.key.public_key()));
    let command = PolicyCommand::sign(network_id, &fixture.key, 1, PolicyAction::Pause(scope));
    let error = fixture.client.submit_policy_command(command).await.unwrap_err();
    assert_eq!(error.kind(), veract_client::ErrorKind::Unavailable, "{error}");
}

#[tokio::test]
async fn bound_command_keeps_omitted_bounds_and_the_administrator_lifts_any() {
    let fixture = Fixture::start();
    let process = fixture.spawn_example(&veract_examples::COUNTER, 0).await;
    let rate = StrangerBounds { max_payload_bytes: None, messages_per_second: Some(0) };
    let action = PolicyAction::UpdateStrangerBounds(Scope::Process(process), rate);
    fixture.client.change_policy(&fixture.key, action).await.unwrap();
    let (process, key_file) =
        (process.to_string(), fixture.cluster.directory().administrator_key_file());
    let command = ["policy", "bound", &process, "--key", key_file.to_str().unwrap()];
    let [payload, rate] = ["max_payload_bytes", "messages_per_second"];
    for (options, expected) in [
        (&["--payload-bytes", "9"][..], json!({ payload: 9, rate: 0, "inherited": [] })),
        (&["--reset"], json!({ payload: null, rate: null, "inherited": [payload, rate] })),
        (&["--payload-bytes", "9"], json!({ payload: 9, rate: null, "inherited": [rate] })),
        (&["--messages-per-second", "5"], json!({ payload: 9, rate: 5, "inherited": [] })),
        (
            &["--payload-bytes", "7", "--unlimited"],
            json!({ payload: 7, rate: null, "inherited": [] }),
        ),
    ] {
        let result = fixture.run_json(&[&command[..], options].concat());
        assert_eq!(result["stranger_bounds"], expected, "{options:?}");
    }
}
