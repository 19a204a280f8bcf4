//! Provokes refusals: reads the newest assigned slot, which a deposed leader lacks, and one that
//! does not exist, through the verifying client and through gateways.

use std::sync::Arc;

use rand::RngExt;
use veract_client::{Client, ErrorKind};
use veract_protocol::Slot;

use super::gateway::{create_agent, is_invalid_input};
use super::{READ_INTERVAL, Recorder};
use crate::Random;
use crate::history::{ProcessIndex, RefusedItem, Source};

/// No log of a run grows by this many slots.
const MISSING_SLOT_OFFSET: Slot = 1 << 40;

/// Issues one read after another until the load stops.
pub(super) async fn run_slot_reader(recorder: Arc<Recorder>, client: Client, mut random: Random) {
    let agent = create_agent();
    while recorder.is_running() {
        tokio::time::sleep(READ_INTERVAL).await;
        let Some((index, assigned_slot)) = find_newest_assignment(&recorder) else { continue };
        let process = recorder.workload.get_spawn(index).process;
        let slot = assigned_slot + if random.random_bool(0.2) { MISSING_SLOT_OFFSET } else { 0 };
        let item = RefusedItem::Slot { slot, assigned_slot };
        if let Err(error) = client.pin_slot(process, Some(slot)).await
            && error.kind() == ErrorKind::InvalidInput
        {
            recorder.record_refusal(Source::Client, index, item, &error);
        }
        let (agent, node) = (agent.clone(), recorder.choose_node(None, &mut random));
        let url = recorder.registry.nodes()[usize::from(node.0)].http_url.trim_end_matches('/');
        let url = format!("{url}/v1/processes/{process}/state?slot={slot}");
        let response = tokio::task::spawn_blocking(move || agent.get(url).call()).await;
        if let Ok(Err(error)) = response
            && is_invalid_input(&error)
        {
            recorder.record_refusal(Source::Gateway(node), index, item, &error);
        }
    }
}

/// Skips abandoned cascades and timers, whose processes nobody may read.
fn find_newest_assignment(recorder: &Recorder) -> Option<(ProcessIndex, Slot)> {
    let history = recorder.history.lock();
    let mut watched =
        history.submissions.iter().rev().filter(|sent| sent.traffic.waits_for_settlement());
    watched.find_map(|sent| Some((sent.process, sent.assignment?.slot)))
}
