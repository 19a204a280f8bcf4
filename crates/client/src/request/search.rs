//! Lists processes by owner and module. Storage gives no proof that a list is complete.

use futures::stream::{self, StreamExt, TryStreamExt};
use veract_packets::{PROCESS_PAGE_SIZE, ProcessFilter, Request};
use veract_protocol::admission::Head;
use veract_protocol::{Hash, ProcessId, PublicKey, Registry, ShardId, ensure};

use super::{Requester, expect_response};
use crate::Result;

/// Processes whose modules are read concurrently.
const MAX_CONCURRENT_READS: usize = 32;

#[derive(Clone, Debug, Default)]
pub struct ProcessPage {
    /// In ascending order. It may be empty although `next` is not.
    pub processes: Vec<(ProcessId, Head)>,
    /// The `first` of the next page; `None` after the last.
    pub next: Option<ProcessId>,
}

impl Requester {
    /// Returns a page of the processes that match `filter`, from the id `first` or else the lowest on.
    /// Its module is the current one, which costs one read per process of its owner.
    pub async fn find_processes(
        &self,
        filter: ProcessFilter,
        first: Option<ProcessId>,
    ) -> Result<ProcessPage> {
        let mut page =
            ProcessPage { processes: Vec::new(), next: first.or(Some(ProcessId([0; 24]))) };
        while let Some(first) = page.next.filter(|_| page.processes.is_empty()) {
            page = self.request_process_page(first, filter.owner).await?;
        }
        if let Some(module) = filter.module {
            let check_module = |item: (ProcessId, Head)| async move {
                Ok(self.runs_module(item.0, module).await?.then_some(item)) as Result<_>
            };
            let matches =
                stream::iter(page.processes).map(check_module).buffered(MAX_CONCURRENT_READS);
            page.processes = matches.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        }
        Ok(page)
    }

    /// Returns every process whose log names `owner`.
    pub(crate) async fn list_owned_processes(&self, owner: PublicKey) -> Result<Vec<ProcessId>> {
        let (mut processes, mut first) = (Vec::new(), Some(ProcessId([0; 24])));
        while let Some(start) = first {
            let page = self.request_process_page(start, Some(owner)).await?;
            processes.extend(page.processes.iter().map(|(process, _)| *process));
            first = page.next;
        }
        Ok(processes)
    }

    async fn runs_module(&self, process: ProcessId, module: Hash) -> Result<bool> {
        // A spawn can rule a process out, but only its committee knows whether it has succeeded.
        if process.is_immutable()
            && self.find_module(process, None).await?.is_some_and(|other| other != module)
        {
            return Ok(false);
        }
        let code = self.read_code(process, None).await?.value;
        Ok(code.module == Some(module) && !code.is_retired)
    }

    /// Returns a page of the processes of the shard of `first`, or of those with `owner`, from `first` on.
    pub async fn request_process_page(
        &self,
        first: ProcessId,
        owner: Option<PublicKey>,
    ) -> Result<ProcessPage> {
        let (lane, shard) = (self.resolve_process_lane(first).await?, first.shard());
        let verify = |_: &Registry, response| {
            let processes = expect_response!(response, Processes)?;
            let is_in_range = |(id, _): &(ProcessId, Head)| *id >= first && id.shard() == shard;
            ensure!(
                processes.len() <= PROCESS_PAGE_SIZE
                    && processes.iter().all(is_in_range)
                    && processes.is_sorted_by(|left, right| left.0 < right.0),
                Malformed,
                "processes are not an ascending page from {first} on"
            );
            Ok(processes)
        };
        let mut processes = self
            .request_leader_first(lane, Request::FindProcesses { first, owner }, verify)
            .await?;
        let next = match processes.len() {
            PROCESS_PAGE_SIZE => processes.pop().map(|(id, _)| id),
            _ => {
                let next = ShardId(shard.0 + 1);
                let has_next = |registry: &Registry| next.0 < registry.parameters().shard_count;
                (has_next(&self.registry()) || has_next(&*self.load_lanes().await))
                    .then(|| ProcessId::new(next, Hash::ZERO))
            }
        };
        Ok(ProcessPage { processes, next })
    }
}
