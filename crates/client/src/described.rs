//! Finds the interface descriptions that apply to entries and results, across upgrades.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use veract_interface::{Interface, Role};
use veract_packets::FeedRow;
use veract_protocol::{
    Action, ExecutionResult, Hash, HashedEntry, ProcessEvent, ProcessId, Slot, Status,
};

use crate::request::interface::parse_interface;
use crate::{Requester, Result};

/// With one, an interface that cannot be read counts as absent, and this gets the cause. It is read
/// again after the client's timeout, so an outage does not cost a timeout for each item.
pub type WarningHandler = Box<dyn Fn(String) + Send + Sync>;

/// The interfaces that describe the effects of one slot.
#[derive(Clone, Default)]
pub struct SlotInterfaces {
    current: Option<Arc<Interface>>,
    /// The timers in an upgrade's slot ran the old module, and the migration the new one.
    of_timers: Option<Arc<Interface>>,
    is_message: bool,
}

impl SlotInterfaces {
    /// For a slot that does not replace the module.
    pub fn new(interface: Option<Arc<Interface>>, is_message: bool) -> Self {
        Self { current: interface.clone(), of_timers: interface, is_message }
    }

    /// Only the output of a plain message has a type.
    pub fn get_output_interface(&self) -> Option<&Interface> {
        self.current.as_deref().filter(|_| self.is_message)
    }

    /// Returns each event of `result` with the interface of the module that emitted it.
    pub fn list_events<'a>(
        &'a self,
        result: &'a ExecutionResult,
    ) -> impl Iterator<Item = (&'a ProcessEvent, Option<&'a Interface>)> {
        let timer_events =
            std::iter::repeat_n(self.of_timers.as_deref(), count_timer_events(result));
        result.events.iter().zip(timer_events.chain(std::iter::repeat(self.current.as_deref())))
    }
}

fn count_timer_events(result: &ExecutionResult) -> usize {
    result.timers.iter().map(|timer| usize::from(timer.event_count)).sum()
}

/// Follows the module of one process, whose entries or results it gets in slot order. A call that
/// fails can be repeated.
pub struct LogInterfaces {
    requester: Requester,
    on_warning: Option<WarningHandler>,
    interface: Option<Arc<Interface>>,
    /// Whether the module may have changed since `interface` was read.
    is_stale: bool,
    retry_at: Option<Instant>,
}

impl LogInterfaces {
    pub fn new(requester: &Requester, on_warning: Option<WarningHandler>) -> Self {
        let requester = requester.clone();
        Self { requester, on_warning, interface: None, is_stale: true, retry_at: None }
    }

    /// Returns the interface and role that describe the payload of `entry`.
    pub async fn describe_entry(
        &mut self,
        entry: &HashedEntry,
    ) -> Result<Option<(Arc<Interface>, Role<'static>)>> {
        self.is_stale |= entry.message.module().is_some();
        let role = match entry.message.body().map(|body| body.action()) {
            _ if entry.message.payload().is_empty() => return Ok(None),
            Some(Action::Spawn(_)) => Role::Init,
            Some(Action::Message) => Role::Message,
            _ => return Ok(None),
        };
        Ok(self
            .get_interface(entry.process(), entry.slot)
            .await?
            .map(|interface| (interface, role)))
    }

    /// Extends `described`, which covers a prefix of the consecutive `results`, to all of them. It
    /// reads their entries, because those show the upgrades.
    pub async fn describe_results(
        &mut self,
        results: &[&ExecutionResult],
        described: &mut Vec<SlotInterfaces>,
    ) -> Result<()> {
        let results = &results[described.len()..];
        let (Some(first), Some(last)) = (results.first(), results.last()) else { return Ok(()) };
        let mut reader = self.requester.open_log(first.process, first.slot..=last.slot);
        let mut results = results.iter();
        while let Some(page) = reader.wait_for_page().await? {
            for (entry, result) in page.entries.iter().zip(&mut results) {
                described.push(self.describe_result(entry, result).await?);
            }
        }
        Ok(())
    }

    async fn describe_result(
        &mut self,
        entry: &HashedEntry,
        result: &ExecutionResult,
    ) -> Result<SlotInterfaces> {
        let &ExecutionResult { process, slot, .. } = result;
        let mut of_timers = None;
        if entry.message.module().is_some() {
            if count_timer_events(result) > 0 {
                of_timers = Some(self.get_interface(process, slot - 1).await?);
            }
            self.is_stale = true;
        }
        let is_message = entry.message.body().is_some_and(|body| *body.action() == Action::Message);
        let current = self.get_interface(process, slot).await?;
        let of_timers = of_timers.unwrap_or_else(|| current.clone());
        Ok(SlotInterfaces { current, of_timers, is_message })
    }

    /// Returns the interface after `slot`. It is read again only if `is_stale`, or at `retry_at`.
    async fn get_interface(
        &mut self,
        process: ProcessId,
        slot: Slot,
    ) -> Result<Option<Arc<Interface>>> {
        self.is_stale |= self.retry_at.take_if(|time| *time <= Instant::now()).is_some();
        if self.is_stale {
            let interface = self.requester.read_interface(process, Some(slot)).await;
            self.interface = match (interface, &self.on_warning) {
                (Err(error), Some(warn)) => {
                    warn(format!("payloads from slot {slot} on are not decoded for now: {error}"));
                    self.retry_at = Some(Instant::now() + self.requester.timeout());
                    None
                }
                (interface, _) => interface?.map(Arc::new),
            };
            self.is_stale = false;
        }
        Ok(self.interface.clone())
    }
}

/// The interfaces of modules, each of which is downloaded once.
pub struct ModuleInterfaces {
    requester: Requester,
    on_warning: Option<WarningHandler>,
    interfaces: HashMap<Hash, Option<Arc<Interface>>>,
    /// When each module whose download has failed is requested again.
    retry_times: HashMap<Hash, Instant>,
}

impl ModuleInterfaces {
    pub fn new(requester: &Requester, on_warning: Option<WarningHandler>) -> Self {
        let (interfaces, retry_times) = Default::default();
        Self { requester: requester.clone(), on_warning, interfaces, retry_times }
    }

    pub async fn describe_row(&mut self, row: &FeedRow) -> Result<SlotInterfaces> {
        // Only a module that has run leaves a value to decode. That of a failed spawn may not exist.
        let has_output = row.is_message && row.result.outcome.status == Status::Success;
        if !has_output && row.result.events.is_empty() {
            return Ok(SlotInterfaces::default());
        }
        let of_timers = self.get_interface(row.previous_module.unwrap_or(row.module)).await?;
        let current = self.get_interface(row.module).await?;
        Ok(SlotInterfaces { current, of_timers, is_message: row.is_message })
    }

    pub async fn get_interface(&mut self, module: Hash) -> Result<Option<Arc<Interface>>> {
        let is_retry_due =
            self.retry_times.get(&module).is_some_and(|time| *time <= Instant::now());
        if is_retry_due || !self.interfaces.contains_key(&module) {
            let bytes = self.requester.get_blob(module).await;
            match bytes {
                Ok(_) => self.retry_times.remove(&module),
                Err(_) => {
                    self.retry_times.insert(module, Instant::now() + self.requester.timeout())
                }
            };
            let interface =
                match (bytes.and_then(|bytes| parse_interface(&bytes)), &self.on_warning) {
                    (Err(error), Some(warn)) => {
                        warn(format!("the results of module {module} are not decoded: {error}"));
                        None
                    }
                    (interface, _) => interface?.map(Arc::new),
                };
            self.interfaces.insert(module, interface);
        }
        Ok(self.interfaces[&module].clone())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use veract_protocol::{Parameters, Registry, testing::build_genesis};

    use super::*;
    use crate::Client;

    #[tokio::test]
    async fn feed_decoder_requests_a_module_again_after_a_timeout() {
        const TIMEOUT: Duration = Duration::from_millis(200);
        let silent_node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut genesis = build_genesis(Parameters::default(), 1, 3, 1);
        for node in &mut genesis.nodes {
            node.address = silent_node.local_addr().unwrap().to_string();
        }
        let client = Client::new(Registry::new(genesis).unwrap()).with_timeout(TIMEOUT);
        let mut decoder = ModuleInterfaces::new(&client, Some(Box::new(drop)));
        for attempt in 0..2 {
            let started_at = Instant::now();
            assert!(decoder.get_interface(Hash::ZERO).await.unwrap().is_none());
            assert!(started_at.elapsed() >= TIMEOUT / 2, "attempt {attempt} made no request");
            tokio::time::sleep(TIMEOUT).await;
        }
    }
}
