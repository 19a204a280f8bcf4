//! Reads the blocks that a node has deleted from the network, which serves them through its archive.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tokio::runtime::{Builder, Runtime};
use veract_client::Client;
use veract_protocol::{HashedBlock, Height, LaneId, Registry};

use super::{NETWORK_TIMEOUT, create_client};

/// The parts of a segment that are read concurrently. Each has about one page, which takes several round trips.
const MAX_PART_COUNT: usize = 16;

/// It connects at its first use, which only a node with deleted segments has.
pub struct BlockFetcher<'a> {
    registry: &'a Registry,
    connection: Option<(Client, Runtime)>,
    part_count: usize,
}

impl<'a> BlockFetcher<'a> {
    pub fn new(registry: &'a Registry) -> Self {
        Self { registry, connection: None, part_count: 1 }
    }

    /// Returns a verified prefix of the blocks at `heights`.
    pub fn fetch_blocks(
        &mut self,
        lane: LaneId,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<HashedBlock>, String> {
        let connection = self.connection.take().map_or_else(|| self.connect(), Ok)?;
        let (client, runtime) = self.connection.insert(connection);
        let max_page_time = Cell::new(Duration::ZERO);
        let fetch_page = async |heights| {
            let (started_at, page) = (Instant::now(), client.read_blocks(lane, heights).await);
            max_page_time.update(|time| time.max(started_at.elapsed()));
            page
        };
        let blocks = match self.part_count {
            1 => runtime.block_on(fetch_page(heights)),
            part_count => runtime.block_on(fetch_parts(heights, part_count, fetch_page)),
        };
        self.part_count = adjust_part_count(self.part_count, max_page_time.get());
        blocks.map_err(|error| error.to_string())
    }

    fn connect(&self) -> Result<(Client, Runtime), String> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .map_err(|error| error.to_string())?;
        Ok((runtime.block_on(async { create_client(self.registry.clone()) }), runtime))
    }
}

/// Returns the number of parts with which a page takes a third of the timeout if they share a slow link.
fn adjust_part_count(part_count: usize, max_page_time: Duration) -> usize {
    let factor = (NETWORK_TIMEOUT / 3).div_duration_f64(max_page_time);
    ((part_count as f64 * factor) as usize).clamp(1, MAX_PART_COUNT)
}

/// Returns a prefix of the items at `heights`. `fetch_page` returns a prefix of the range that it is given.
async fn fetch_parts<T, E>(
    heights: RangeInclusive<Height>,
    part_count: usize,
    fetch_page: impl AsyncFn(RangeInclusive<Height>) -> Result<Vec<T>, E>,
) -> Result<Vec<T>, E> {
    let (last_height, part_length) =
        (*heights.end(), heights.clone().count().div_ceil(part_count).max(1));
    let fetch_part = async |first_height: Height| {
        let (mut items, last_height) =
            (Vec::new(), last_height.min(first_height + part_length as Height - 1));
        while let height = first_height + items.len() as Height
            && height <= last_height
            && let page = fetch_page(height..=last_height).await?
            && !page.is_empty()
        {
            items.extend(page);
        }
        Ok(items)
    };
    let mut parts = try_join_all(heights.step_by(part_length).map(fetch_part)).await?;
    if let Some(index) = parts.iter().position(|part| part.len() < part_length) {
        parts.truncate(index + 1);
    }
    Ok(parts.into_iter().flatten().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn part_count_follows_the_time_of_a_page() {
        for (part_count, page_ms, expected) in
            [(1, 0, 16), (1, 600, 5), (16, 6_000, 8), (1, 9_000, 1)]
        {
            assert_eq!(adjust_part_count(part_count, Duration::from_millis(page_ms)), expected);
        }
    }

    #[tokio::test]
    async fn parts_are_fetched_concurrently_and_end_at_the_first_absent_height() {
        for absent_height in [5, 40, 41, 104, 105] {
            let (active_count, max_count) = (Cell::new(0), Cell::new(0));
            let fetch_page = async |heights: RangeInclusive<Height>| {
                active_count.update(|count| count + 1);
                max_count.update(|count| count.max(active_count.get()));
                tokio::task::yield_now().await;
                active_count.update(|count| count - 1);
                Ok::<_, ()>(heights.take_while(|height| *height != absent_height).take(3).collect())
            };
            let items = fetch_parts(5..=104, 16, fetch_page).await.unwrap();
            assert_eq!((items, max_count.get()), (Vec::from_iter(5..absent_height), 15));
        }
    }
}
