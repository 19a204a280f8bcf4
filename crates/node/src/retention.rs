//! Asks the network for what the [rule of retention](veract_storage::retention) needs to know.

use veract_client::Client;
use veract_protocol::{ProcessId, Slot};
pub use veract_storage::retention::*;

/// Lists the checkpoints of `process` between two slots.
pub async fn fetch_listing(
    client: &Client,
    process: ProcessId,
    (mut first_slot, last_slot): (Slot, Slot),
) -> veract_client::Result<CheckpointListing> {
    let mut listing = CheckpointListing::default();
    loop {
        let page = client.list_checkpoints(process, first_slot..=last_slot).await?;
        listing.add_page(&client.registry(), &page);
        match page.last().map(|counted| counted.checkpoint.slot) {
            Some(slot) if (first_slot..last_slot).contains(&slot) => first_slot = slot + 1,
            _ => break,
        }
    }
    // The last checkpoint is kept in any case.
    if listing.counted.len() > 1 {
        listing.lost_slot = client.find_lost_slot(process).await?.unwrap_or(0);
    }
    Ok(listing)
}
