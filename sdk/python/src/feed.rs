//! Calls that yield pages of a log, of results or of a process list.

use std::time::Duration;

use veract_client::{
    Client, ClientError, Cursor, ErrorKind, FeedCursor, LogInterfaces, ModuleInterfaces,
    ProcessFilter, ResultFilter, SlotInterfaces,
};
use veract_protocol::{ExecutionResult, ProcessId, Slot};

use crate::call::Emitter;
use crate::failure::Result;
use crate::records::{build_entry, build_result};
use crate::value::{Value, record};

/// An error may arrive at once, without a timeout.
const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_BATCH_VALUE_COUNT: usize = 1 << 16;

/// Evaluates an operation that leaves its position unchanged when it fails. A feed that follows
/// repeats it through an outage, and yields the text of each error.
macro_rules! retry {
    ($feed:expr, $operation:expr) => {
        loop {
            match $operation {
                Ok(value) => break value,
                Err(error) => $feed.report_error(error).await?,
            }
        }
    };
}

/// The items of one page. A few bytes can decode to many values, so it emits them in parts.
struct Batch<'a> {
    emitter: &'a Emitter,
    items: Vec<Value>,
    value_count: usize,
}

impl<'a> Batch<'a> {
    fn new(emitter: &'a Emitter) -> Self {
        Self { emitter, items: Vec::new(), value_count: 0 }
    }

    async fn add_item(&mut self, item: Value) {
        self.value_count += item.count_values();
        self.items.push(item);
        if self.value_count >= MAX_BATCH_VALUE_COUNT {
            self.emit_items().await;
        }
    }

    async fn emit_items(&mut self) {
        self.value_count = 0;
        self.emitter.emit_value(Value::List(std::mem::take(&mut self.items))).await;
    }
}

pub struct Feed {
    pub client: Client,
    pub emitter: Emitter,
    pub follows: bool,
    pub decodes: bool,
}

/// The slots of one process that a feed reads.
pub struct SlotRange {
    pub process: ProcessId,
    pub first_slot: Slot,
    pub last_slot: Option<Slot>,
    pub after: Option<Cursor>,
}

impl Feed {
    async fn report_error(&self, error: ClientError) -> Result<()> {
        if !self.follows || error.kind() != ErrorKind::Unavailable {
            return Err(error.into());
        }
        self.emitter.emit_value(error.to_string().into()).await;
        tokio::time::sleep(RETRY_DELAY).await;
        Ok(())
    }

    async fn find_last_slot(&self, range: &SlotRange) -> veract_client::Result<Slot> {
        let SlotRange { process, first_slot, last_slot, after } = *range;
        let end = self.client.find_feed_end(process, first_slot, after, self.follows).await?;
        Ok(last_slot.unwrap_or(end))
    }

    pub async fn emit_log(self, range: SlotRange) -> Result<Value> {
        let slots = range.first_slot..=retry!(self, self.find_last_slot(&range).await);
        let mut reader = self.client.open_log(range.process, slots);
        range.after.inspect(|cursor| reader.seek_after(*cursor));
        let mut interfaces = LogInterfaces::new(&self.client, None);
        while let Some(page) = match self.follows {
            true => retry!(self, reader.wait_for_page().await),
            false => reader.read_page().await?,
        } {
            let mut batch = Batch::new(&self.emitter);
            for entry in &page.entries {
                let described = match self.decodes {
                    true => retry!(self, interfaces.describe_entry(entry).await),
                    false => None,
                };
                let described = described.as_ref().map(|(interface, role)| (&**interface, *role));
                batch.add_item(build_entry(entry, described, &page.marks)).await;
            }
            batch.emit_items().await;
        }
        Ok(Value::None)
    }

    pub async fn emit_results(self, range: SlotRange, filter: ResultFilter) -> Result<Value> {
        let mut end = retry!(self, self.find_last_slot(&range).await);
        if !self.follows && range.last_slot.is_none() && filter != ResultFilter::default() {
            end = self.client.confirm_feed_end(range.process, range.first_slot).await?;
        }
        let mut reader = self.client.open_results(range.process, range.first_slot..=end)?;
        range.after.inspect(|cursor| reader.seek_after(*cursor));
        let mut interfaces = LogInterfaces::new(&self.client, None);
        while let Some(page) = match self.follows {
            true => retry!(self, reader.wait_for_page().await),
            false => reader.read_page().await?,
        } {
            let results: Vec<&ExecutionResult> = page.results.iter().map(|item| &**item).collect();
            let mut described = Vec::new();
            if self.decodes {
                retry!(self, interfaces.describe_results(&results, &mut described).await);
            }
            described.resize(results.len(), SlotInterfaces::default());
            let mut batch = Batch::new(&self.emitter);
            for (result, interfaces) in results.into_iter().zip(&described) {
                if filter.is_match(result) {
                    let is_refuted = page.marks.is_refuted(result.process, result.slot);
                    batch.add_item(build_result(result, interfaces, None, is_refuted)).await;
                }
            }
            batch.emit_items().await;
        }
        Ok(Value::None)
    }

    pub async fn emit_process_feed(
        self,
        processes: ProcessFilter,
        filter: ResultFilter,
        after: Option<FeedCursor>,
    ) -> Result<Value> {
        let mut feed = self.client.open_process_feed(processes, filter, after)?;
        let mut interfaces = ModuleInterfaces::new(&self.client, None);
        while let Some(page) = match self.follows {
            true => Some(retry!(self, feed.wait_for_page().await)),
            false => feed.read_page().await?,
        } {
            let mut batch = Batch::new(&self.emitter);
            for item in &page {
                let described = match self.decodes {
                    true => retry!(self, interfaces.describe_row(&item.row).await),
                    false => SlotInterfaces::default(),
                };
                let feed_fields = Some((item.build_cursor().to_string(), item.row.module));
                batch
                    .add_item(build_result(
                        &item.row.result,
                        &described,
                        feed_fields,
                        item.is_refuted,
                    ))
                    .await;
            }
            batch.emit_items().await;
        }
        Ok(Value::None)
    }

    pub async fn emit_processes(self, filter: ProcessFilter) -> Result<Value> {
        let mut search = self.client.open_process_search(filter, None);
        while let Some(page) = search.read_page().await? {
            let items = (page.processes.into_iter())
                .map(|(process, head)| record!(ProcessSummary(process, head.owner, head.slot)));
            self.emitter.emit_value(Value::from_iter(items)).await;
        }
        Ok(Value::None)
    }
}
