//! Adds lanes while the next faults are injected.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use veract_client::{Client, ClientError};
use veract_protocol::{AdministratorCommand, LaneAddition, MembershipChange, SecretKey};

pub(super) const ADDITION: LaneAddition =
    LaneAddition { lane_count: 2, shards_per_lane: 5, committee_size: 3, committee_threshold: 2 };
const GROWTH_TIMEOUT: Duration = Duration::from_secs(180);
/// Short, so that an outage makes a step time out and be repeated.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);

/// Takes the steps of `veract network add-lanes` in a network that has not grown.
pub(super) async fn add_lanes(client: Client, administrator: SecretKey) -> Result<()> {
    let (client, started_at) = (client.with_timeout(STEP_TIMEOUT), Instant::now());
    loop {
        match take_next_step(&client, &administrator).await {
            Ok(true) => return Ok(()),
            outcome => {
                ensure!(started_at.elapsed() < GROWTH_TIMEOUT, "cannot add lanes: {outcome:?}")
            }
        }
    }
}

/// Returns whether the lanes were already open.
async fn take_next_step(client: &Client, administrator: &SecretKey) -> Result<bool, ClientError> {
    let registry = client.get_current_registry().await?;
    let change = match registry.parameters().get_closed_range() {
        Some(range) => {
            client.wait_for_added_lanes(range).await.map(|()| MembershipChange::OpenLanes)?
        }
        None if registry.parameters().has_grown() => return Ok(true),
        None => MembershipChange::AddLanes(ADDITION),
    };
    let (history_id, sequence) = (registry.history_id(), registry.command_count());
    let command = AdministratorCommand::sign(history_id, administrator, sequence, change);
    client.change_membership(command).await.map(|_| false)
}
