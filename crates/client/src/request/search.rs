//! Lists processes by owner and module. A list has no proof, but only a replica with every block
//! that a majority has confirmed may answer.

use std::collections::hash_map::Entry;
use std::time::Duration;

use foldhash::HashMap;
use futures::stream::{self, StreamExt, TryStreamExt};
use veract_packets::{PROCESS_PAGE_SIZE, ProcessFilter, Request};
use veract_protocol::admission::Head;
use veract_protocol::{
    ConfirmedHeight, Hash, LaneId, LanePrefix, ProcessId, ProcessList, PublicKey, Registry,
    ShardId, Signed, Slot, ensure,
};

use super::{Requester, expect_response};
use crate::Result;

/// Processes whose modules are read concurrently.
const MAX_CONCURRENT_READS: usize = 32;
/// The time for which a committee may take to name a module, before the log is searched too.
const LOG_SEARCH_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct ProcessPage {
    /// In ascending order. It may be empty although `next` is not.
    pub processes: Vec<(ProcessId, Head)>,
    /// The `first` of the next page; `None` after the last.
    pub next: Option<ProcessId>,
}

/// Reads the pages of a list, which has every process that was certified before the first read.
pub struct ProcessSearch {
    requester: Requester,
    filter: ProcessFilter,
    next: Option<ProcessId>,
    heights: HashMap<LaneId, ConfirmedHeight>,
}

impl ProcessSearch {
    /// Returns the next page, or `None` after the last. A module's filter selects by the current
    /// module, which costs one read per process of the owner.
    pub async fn read_page(&mut self) -> Result<Option<ProcessPage>> {
        let Some(first) = self.next else { return Ok(None) };
        let mut page = self.request_page(first).await?;
        while let Some(first) = page.next.filter(|_| page.processes.is_empty()) {
            page = self.request_page(first).await?;
        }
        if let Some(module) = self.filter.module {
            let requester = &self.requester;
            let check_module = |item: (ProcessId, Head)| async move {
                Ok(requester.runs_module(item, module).await?.then_some(item)) as Result<_>
            };
            let matches =
                stream::iter(page.processes).map(check_module).buffered(MAX_CONCURRENT_READS);
            page.processes = matches.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        }
        self.next = page.next;
        Ok(Some(page))
    }

    /// Returns the next page of one shard as a replica signs it, or `None` after the last. A replica
    /// knows no modules, so only the filter's owner applies.
    pub async fn read_signed_page(&mut self) -> Result<Option<Signed<ProcessList>>> {
        let Some(first) = self.next else { return Ok(None) };
        let ((lane, minimum), owner) = (self.confirm_prefix(first).await?, self.filter.owner);
        let verify = |registry: &Registry, response| {
            let signed = *expect_response!(response, ProcessList)?;
            let is_match = (signed.statement.first, signed.statement.owner) == (first, owner);
            ensure!(
                is_match,
                Malformed,
                "the list answers another request than that from {first} on"
            );
            signed.verify(registry).map(|()| signed)
        };
        let request = Request::SignProcessList { first, owner, minimum };
        let signed = self.requester.request_leader_first(lane, request, verify).await?;
        let last = signed.statement.processes.get(PROCESS_PAGE_SIZE - 1);
        self.next = last.map(|(id, _)| *id).or_else(|| self.find_next_shard(first));
        Ok(Some(signed))
    }

    /// Returns the lane of `process`, and a prefix with the blocks that preceded this search.
    async fn confirm_prefix(&mut self, process: ProcessId) -> Result<(LaneId, LanePrefix)> {
        let lane = self.requester.resolve_process_lane(process).await?;
        let height = match self.heights.entry(lane) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => *entry.insert(self.requester.confirm_height(lane).await?),
        };
        Ok((lane, height.prefix()))
    }

    /// Returns the lowest id after the shard of `process`. The confirmation has loaded the added lanes.
    fn find_next_shard(&self, process: ProcessId) -> Option<ProcessId> {
        let shard = ShardId(process.shard().0 + 1);
        (shard.0 < self.requester.registry().parameters().shard_count)
            .then(|| ProcessId::new(shard, Hash::ZERO))
    }

    async fn request_page(&mut self, first: ProcessId) -> Result<ProcessPage> {
        let ((lane, minimum), shard) = (self.confirm_prefix(first).await?, first.shard());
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
        let request = Request::FindProcesses { first, owner: self.filter.owner, minimum };
        let mut processes = self.requester.request_leader_first(lane, request, verify).await?;
        let next = match processes.len() {
            PROCESS_PAGE_SIZE => processes.pop().map(|(id, _)| id),
            _ => self.find_next_shard(first),
        };
        Ok(ProcessPage { processes, next })
    }
}

impl Requester {
    /// Returns a reader of the processes that match `filter`, from the id `first` or else the lowest on.
    pub fn open_process_search(
        &self,
        filter: ProcessFilter,
        first: Option<ProcessId>,
    ) -> ProcessSearch {
        let next = first.or(Some(ProcessId([0; 24])));
        ProcessSearch { requester: self.clone(), filter, next, heights: HashMap::default() }
    }

    /// Returns the first page of [`Self::open_process_search`].
    pub async fn find_processes(
        &self,
        filter: ProcessFilter,
        first: Option<ProcessId>,
    ) -> Result<ProcessPage> {
        Ok(self.open_process_search(filter, first).read_page().await?.unwrap_or_default())
    }

    /// Returns every process whose log names `owner`.
    pub(crate) async fn list_owned_processes(&self, owner: PublicKey) -> Result<Vec<ProcessId>> {
        let filter = ProcessFilter { owner: Some(owner), module: None };
        let (mut processes, mut search) = (Vec::new(), self.open_process_search(filter, None));
        while let Some(page) = search.read_page().await? {
            processes.extend(page.processes.iter().map(|(process, _)| *process));
        }
        Ok(processes)
    }

    async fn runs_module(&self, (process, head): (ProcessId, Head), module: Hash) -> Result<bool> {
        // A spawn can rule a process out, but only its committee knows whether it has succeeded.
        if process.is_immutable()
            && self.find_module(process, None).await?.is_some_and(|other| other != module)
        {
            return Ok(false);
        }
        let read_code = async {
            let code = self.read_code_from(process, head.slot).await?.value;
            Ok(code.module == Some(module) && !code.is_retired)
        };
        // The committee answers only after the backlog of the process, which may be a stranger's.
        let rule_out = async {
            tokio::time::sleep(LOG_SEARCH_DELAY).await;
            self.log_names_module(process, head.slot, module).await
        };
        tokio::select! {
            answer = read_code => answer,
            Ok(false) = rule_out => Ok(false),
        }
    }

    /// Whether a spawn or upgrade of `process` up to `last_slot` names `module`.
    async fn log_names_module(
        &self,
        process: ProcessId,
        last_slot: Slot,
        module: Hash,
    ) -> Result<bool> {
        let mut reader = self.open_log(process, 1..=last_slot);
        reader.skip_marks();
        while let Some(page) = Box::pin(reader.read_page()).await? {
            let mut bodies = page.entries.iter().filter_map(|entry| entry.message.body());
            if bodies.any(|body| body.module() == Some(module)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the next processes with a checkpoint after `after` in its shard, ascending; none after the last.
    pub async fn list_checkpointed_processes(&self, after: ProcessId) -> Result<Vec<ProcessId>> {
        let lane = self.resolve_process_lane(after).await?;
        let minimum = self.confirm_height(lane).await?.prefix();
        let verify = |_: &Registry, response| {
            let processes = expect_response!(response, ProcessIds)?;
            ensure!(
                processes.iter().all(|id| *id > after && id.shard() == after.shard())
                    && processes.is_sorted_by(|left, right| left < right),
                Malformed,
                "processes are not an ascending page after {after}"
            );
            Ok(processes)
        };
        let request = Request::ListCheckpointedProcesses { after, minimum };
        self.request_leader_first(lane, request, verify).await
    }

    /// Returns a page of the processes of the shard of `first`, or of those with `owner`, from `first` on.
    pub async fn request_process_page(
        &self,
        first: ProcessId,
        owner: Option<PublicKey>,
    ) -> Result<ProcessPage> {
        let filter = ProcessFilter { owner, module: None };
        self.open_process_search(filter, None).request_page(first).await
    }
}
