//! Adds the cause of an outage to the failures that it leads to.

use anyhow::anyhow;
use veract_client::Client;
use veract_health::fetch_assessment;

use crate::failure::{Failure, FailureKind};

pub async fn append_outage_cause(client: &Client, failure: Failure) -> Failure {
    if failure.kind != FailureKind::Unavailable {
        return failure;
    }
    match fetch_assessment(client).await.find_outage() {
        Some(outage) => Failure::unavailable(anyhow!(
            "{:#}; the network has an outage: {outage}",
            failure.error
        )),
        None => failure,
    }
}
