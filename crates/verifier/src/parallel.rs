//! Bounded parallelism on scoped threads. With a `thread_count` of 1, nothing here starts a thread.
//!
//! The tasks block on a data source, so they cannot share a work-stealing pool with the compiler.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::sync_channel,
    },
    thread::{self, Scope},
};

use parking_lot::Mutex;

use crate::{Error, Result};

/// A range gets a thread for each this many items.
const MIN_ITEMS_PER_THREAD: u64 = 256;
const MAX_STRIDE: u64 = 8_192;

/// Applies `function` to `items`, which are claimed in order, and returns the results in order.
pub(crate) fn map_parallel<T: Send, U: Send>(
    thread_count: usize,
    items: impl ExactSizeIterator<Item = T> + Send,
    function: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    let thread_count = thread_count.min(items.len());
    let results = Mutex::new(Vec::with_capacity(items.len()));
    let items = Mutex::new(items.enumerate());
    let run_worker = || {
        for (index, item) in std::iter::from_fn(|| items.lock().next()) {
            let result = function(item);
            results.lock().push((index, result));
        }
    };
    thread::scope(|scope| {
        (1..thread_count).for_each(|_| drop(scope.spawn(run_worker)));
        run_worker();
    });
    let mut results = results.into_inner();
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Runs `background` concurrently with `foreground`, or before it if `thread_count` is 1.
pub(crate) fn join_tasks<T: Send, U>(
    thread_count: usize,
    background: impl FnOnce() -> T + Send,
    foreground: impl FnOnce() -> U,
) -> (T, U) {
    if thread_count == 1 {
        return (background(), foreground());
    }
    thread::scope(|scope| {
        let (handle, foreground_result) = (scope.spawn(background), foreground());
        (handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)), foreground_result)
    })
}

/// Pages of consecutive items, in order. The consumer stops at the first error.
pub(crate) type Pages<'scope, T> = Box<dyn Iterator<Item = Result<Vec<T>>> + 'scope>;

/// Streams the items numbered `range`. `fetch_page` returns a prefix of the range that it is given.
///
/// Each of `thread_count` threads holds a bounded number of pages ahead of the consumer. Threads
/// claim about one page of items at a time, a number that they learn from the pages they get.
pub(crate) fn stream_pages<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    thread_count: usize,
    range: Range<u64>,
    fetch_page: impl Fn(Range<u64>) -> Result<Vec<T>> + Copy + Send + 'scope,
) -> Pages<'scope, T> {
    let item_count = range.end.saturating_sub(range.start);
    let thread_count = (thread_count as u64).min(item_count.div_ceil(MIN_ITEMS_PER_THREAD));
    if thread_count <= 1 {
        return Box::new(fetch_pages(range, fetch_page));
    }
    let max_stride = (item_count / thread_count).clamp(MIN_ITEMS_PER_THREAD, MAX_STRIDE);
    let (claim_sender, claim_receiver) = sync_channel(thread_count as usize);
    let unclaimed = Arc::new(Mutex::new((range, claim_sender)));
    let stride = Arc::new(AtomicU64::new(0));
    for _ in 0..thread_count {
        let (unclaimed, stride) = (unclaimed.clone(), stride.clone());
        // A failed send means that the consumer has stopped.
        scope.spawn(move || -> Option<()> {
            loop {
                let (page_sender, page_receiver) = sync_channel(2);
                let claim = {
                    let (range, claim_sender) = &mut *unclaimed.lock();
                    let is_first = stride.load(Relaxed) == 0;
                    let claim = split_prefix(
                        range,
                        if is_first { max_stride } else { stride.load(Relaxed) },
                    )?;
                    claim_sender.send(page_receiver).ok()?;
                    // The others wait for the length of the first page. Claims of many pages would be read in turn.
                    if is_first {
                        let page = fetch_pages(claim.clone(), fetch_page).next()?;
                        let length = page.as_ref().map(|page| page.len() as u64);
                        range.start = length.map_or(range.end, |length| claim.start + length);
                        stride.store(range.start - claim.start, Relaxed);
                        page_sender.send(page).ok()?;
                        continue;
                    }
                    claim
                };
                let mut page_count = 0;
                for page in fetch_pages(claim.clone(), fetch_page) {
                    page_sender.send(page).ok()?;
                    page_count += 1;
                }
                stride.store((2 * (claim.end - claim.start) / page_count).min(max_stride), Relaxed);
            }
        });
    }
    Box::new(claim_receiver.into_iter().flatten())
}

fn split_prefix(range: &mut Range<u64>, length: u64) -> Option<Range<u64>> {
    let prefix = range.start..range.end.min(range.start.saturating_add(length));
    range.start = prefix.end;
    (!prefix.is_empty()).then_some(prefix)
}

fn fetch_pages<T>(
    mut range: Range<u64>,
    fetch_page: impl Fn(Range<u64>) -> Result<Vec<T>>,
) -> impl Iterator<Item = Result<Vec<T>>> {
    std::iter::from_fn(move || {
        let Range { start, end } = (!range.is_empty()).then(|| range.clone())?;
        let page = fetch_page(start..end).and_then(|mut page| {
            page.truncate((end - start) as usize);
            if page.is_empty() {
                let cause =
                    format!("the data source returned nothing for the range {start}..{end}");
                return Err(Error::Source(veract_protocol::Error::Unavailable(cause)));
            }
            Ok(page)
        });
        range.start = page.as_ref().map_or(end, |page| start + page.len() as u64);
        Some(page)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_of_uneven_size_arrive_in_order() {
        let fetch_page =
            |range: Range<u64>| Ok(range.clone().take(1 + range.start as usize % 700).collect());
        for thread_count in [1, 2, 8] {
            let items: Vec<u64> = thread::scope(|scope| {
                stream_pages(scope, thread_count, 5..90_000, fetch_page)
                    .flat_map(Result::unwrap)
                    .collect()
            });
            assert!(items.into_iter().eq(5..90_000));
        }
    }

    #[test]
    fn short_pages_are_fetched_concurrently_from_the_start() {
        let last_start = AtomicU64::new(0);
        let fetch_page = |range: Range<u64>| {
            last_start.fetch_max(range.start, Relaxed);
            Ok(range.take(2).collect())
        };
        thread::scope(|scope| {
            assert_eq!(stream_pages(scope, 4, 0..9_000, fetch_page).take(4).count(), 4)
        });
        let last_start = last_start.into_inner();
        assert!(last_start < 100, "item {last_start} was fetched instead of the next pages");
    }

    #[test]
    fn threads_fetch_a_bounded_number_of_pages_ahead() {
        let fetch_count = AtomicU64::new(0);
        let fetch_page = |_| Ok(vec![fetch_count.fetch_add(1, Relaxed)]);
        thread::scope(|scope| {
            let _pages = stream_pages(scope, 4, 0..u64::MAX, fetch_page);
            thread::sleep(std::time::Duration::from_millis(50));
        });
        assert!(fetch_count.into_inner() <= 4 * 4);
    }
}
