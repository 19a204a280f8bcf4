//! Subscribers to results. They often reopen their feed from the text of a cursor.

use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use veract_client::{Client, ClientError, ErrorKind, ProcessFeed, ProcessFilter, ResultFilter};
use veract_examples::COUNTER;
use veract_protocol::{ExecutionResult, Slot};

use super::writers::COMPLETION_TIMEOUT;
use super::{READ_INTERVAL, Recorder};
use crate::history::{Answer, ProcessIndex, Source};
use crate::workload::{HOT_PROCESS, TIMER_TARGET};

/// About one page of the counters in this many is left halfway, and resumed from that item.
const REOPEN_PERIOD: usize = 5;

#[derive(Clone, Copy, Debug)]
pub(super) enum Feed {
    /// The results of one process.
    Process(ProcessIndex),
    /// The results of the workload's counters, by owner and module.
    Counters,
}

struct Subscriber {
    recorder: Arc<Recorder>,
    client: Client,
    feed: Feed,
    cursor: Option<String>,
    open_feed: Option<ProcessFeed>,
    /// The number of results received for each process.
    result_counts: HashMap<ProcessIndex, Slot>,
}

/// Follows `feed` until the load stops, and then until it has every slot assigned before that.
pub(super) async fn follow_feed(recorder: Arc<Recorder>, client: Client, feed: Feed) {
    let result_counts = HashMap::default();
    let mut subscriber = Subscriber {
        recorder: recorder.clone(),
        client,
        feed,
        cursor: None,
        open_feed: None,
        result_counts,
    };
    while recorder.is_running() {
        subscriber.read_page().await;
    }
    let (process, stopped_at) = (subscriber.list_processes()[0], Instant::now());
    let last_slot = {
        let history = recorder.history.lock();
        let submissions = history.submissions.iter().filter(|sent| sent.process == process);
        submissions.filter_map(|sent| Some(sent.assignment?.slot)).max()
    };
    while subscriber.result_counts.get(&process) < last_slot.as_ref() {
        if stopped_at.elapsed() > COMPLETION_TIMEOUT {
            let counts = subscriber.result_counts;
            let description = format!("{feed:?} has {counts:?} results, expected {last_slot:?}");
            return recorder.history.lock().unexpected_errors.push(description);
        }
        subscriber.read_page().await;
    }
}

impl Subscriber {
    fn list_processes(&self) -> Vec<ProcessIndex> {
        match self.feed {
            Feed::Process(process) => vec![process],
            Feed::Counters => vec![HOT_PROCESS, TIMER_TARGET],
        }
    }

    async fn read_page(&mut self) {
        let outcome = match self.feed {
            Feed::Process(process) => self.read_process_page(process).await,
            Feed::Counters => self.read_counter_page().await,
        };
        match outcome {
            Ok(results) => self.record_results(&results),
            Err(error) if error.kind() != ErrorKind::Unavailable => {
                let description = format!("{:?} after {:?}: {error}", self.feed, self.cursor);
                self.recorder.history.lock().unexpected_errors.push(description);
            }
            Err(_) => self.recorder.history.lock().refused_read_count += 1,
        }
        tokio::time::sleep(READ_INTERVAL / 2).await;
    }

    async fn read_process_page(
        &mut self,
        index: ProcessIndex,
    ) -> Result<Vec<ExecutionResult>, ClientError> {
        let process = self.recorder.workload.get_spawn(index).process;
        let mut reader = self.client.open_results(process, 1..=Slot::MAX)?;
        if let Some(text) = &self.cursor {
            reader.seek_after(text.parse().expect("a cursor's text parses"));
        }
        let page = reader.read_page().await?.unwrap_or_default();
        self.cursor = reader.cursor().map(|cursor| cursor.to_string());
        Ok(page.results.iter().map(|result| ExecutionResult::clone(result)).collect())
    }

    async fn read_counter_page(&mut self) -> Result<Vec<ExecutionResult>, ClientError> {
        let owner = self.recorder.workload.key.public_key();
        let filter = ProcessFilter { owner: Some(owner), module: Some(COUNTER.hash()) };
        let after = self.cursor.as_ref().map(|text| text.parse().expect("a cursor's text parses"));
        let feed = match &mut self.open_feed {
            Some(feed) => feed,
            empty => empty.insert(self.client.open_process_feed(
                filter,
                ResultFilter::default(),
                after,
            )?),
        };
        let mut items = feed.advance().await?;
        if !items.is_empty() && items.len() % REOPEN_PERIOD == 0 {
            items.truncate(items.len() / 2);
            self.cursor = items.last().map(|item| item.build_cursor().to_string());
            self.open_feed = None;
        }
        Ok(items.into_iter().map(|item| item.row.result).collect())
    }

    fn record_results(&mut self, results: &[ExecutionResult]) {
        let mut recorded_count = 0;
        for index in self.list_processes() {
            let process = self.recorder.workload.get_spawn(index).process;
            let results = results.iter().filter(|result| result.process == process);
            let results = Vec::from_iter(results.map(Into::into));
            if !results.is_empty() {
                let count = self.result_counts.entry(index).or_default();
                let first_slot = *count + 1;
                *count += results.len() as Slot;
                recorded_count += results.len();
                self.recorder.record_answer(
                    Source::Client,
                    index,
                    Answer::Results { first_slot, results },
                );
            }
        }
        if recorded_count < results.len() {
            let description = format!("{:?} has results of other processes", self.feed);
            self.recorder.history.lock().unexpected_errors.push(description);
        }
    }
}
