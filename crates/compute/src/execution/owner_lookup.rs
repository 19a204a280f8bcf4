//! Asks storage for the owners of the processes that wait for a load.
//!
//! A unit otherwise learns an owner only from the loaded state, which is too late for its turn and
//! for its pause.

use veract_packets::{Request, Response};
use veract_protocol::{ProcessId, PublicKey, Result, limits::MAX_BATCH_ITEMS};

use super::{
    ExecutionEvent, Executor, ProcessKey,
    load_queue::{Backlog, WaitingLoads},
};
use crate::{
    storage::{self, unpack_response},
    tasks::Io,
};

const MAX_CONCURRENT_LOOKUPS: usize = 4;

#[derive(Default)]
pub struct OwnerLookups {
    /// The loads whose owner is unknown and not yet requested.
    pub waiting: WaitingLoads,
    request_count: usize,
    requested_count: usize,
    requested_recovery_count: usize,
}

impl OwnerLookups {
    pub fn load_count(&self) -> usize {
        self.waiting.load_count() + self.requested_count
    }

    pub fn recovery_count(&self) -> usize {
        self.waiting.recovery_count() + self.requested_recovery_count
    }
}

/// A finished request.
pub struct OwnerLookup {
    /// Each process, and whether its load is live.
    loads: Vec<(ProcessKey, bool)>,
    /// Empty if the request failed.
    owners: Vec<Option<PublicKey>>,
}

fn count_recovery_loads(loads: &[(ProcessKey, bool)]) -> usize {
    loads.iter().filter(|(_, is_live)| !is_live).count()
}

impl Executor {
    pub(super) fn start_owner_lookups(&mut self) {
        let lookups = &mut self.loader.lookups;
        while lookups.request_count < MAX_CONCURRENT_LOOKUPS && lookups.waiting.load_count() > 0 {
            let (loads, processes): (Vec<_>, Vec<_>) =
                std::iter::from_fn(|| lookups.waiting.pop_item())
                    .filter_map(|load| Some((load, self.records.get(load.0)?.id)))
                    .take(MAX_BATCH_ITEMS)
                    .unzip();
            lookups.request_count += 1;
            lookups.requested_count += loads.len();
            lookups.requested_recovery_count += count_recovery_loads(&loads);
            self.io.count("compute_owner_lookups", loads.len() as u64);
            self.io.start_task(async move |io| {
                let owners = fetch_owners(&io, processes).await.unwrap_or_default();
                io.emit_event(ExecutionEvent::OwnersFound(OwnerLookup { loads, owners }));
            });
        }
    }

    /// Queues each load under its owner. Those without one share the turn of the unknown owner.
    pub(super) fn finish_owner_lookup(&mut self, OwnerLookup { loads, owners }: OwnerLookup) {
        let lookups = &mut self.loader.lookups;
        lookups.request_count -= 1;
        lookups.requested_count -= loads.len();
        lookups.requested_recovery_count -= count_recovery_loads(&loads);
        let owners = owners.into_iter().chain(std::iter::repeat(None));
        for ((key, is_live), owner) in loads.into_iter().zip(owners) {
            let Some(record) = self.records.get_mut(key) else { continue };
            if let Some(owner) = owner {
                self.owners.assign_process(record, owner);
            }
            let is_live = is_live || !record.queue.is_empty();
            self.enqueue_owned_load(key, is_live);
        }
    }
}

async fn fetch_owners(io: &Io, processes: Vec<ProcessId>) -> Result<Vec<Option<PublicKey>>> {
    let response =
        storage::request_from_replicas(io, io.lane, Request::GetHeads(processes)).await?;
    let heads = unpack_response!(response, Response::Heads(heads) => heads)?;
    Ok(heads.into_iter().map(|head| head.owner).collect())
}
