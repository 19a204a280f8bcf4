//! The memory budget of one class of routes, from which slow readers are evicted.

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::body::Bytes;
use futures::{Stream, stream};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use crate::error::{ApiError, ApiResult};

/// Time that a request waits for its share of the budget before it is refused.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);
/// No response is evicted before it is this old.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(250);
/// The server gets copies of this size, so that its write buffer keeps no evicted response alive.
pub(crate) const CHUNK_BYTES: usize = 32 << 10;

/// A response or an event that the server has not taken completely.
struct Transfer {
    bytes: Bytes,
    sent_count: usize,
    started_at: Instant,
    _reservation: OwnedSemaphorePermit,
}

/// `None` after an eviction.
type SharedTransfer = Mutex<Option<Transfer>>;

/// The server drops a body as soon as it has queued the bytes, so the bytes own their reservation.
struct ChargedBytes {
    bytes: Bytes,
    _reservation: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(crate) struct Budget {
    total_bytes: usize,
    semaphore: Arc<Semaphore>,
    transfers: Mutex<Vec<Weak<SharedTransfer>>>,
}

impl Budget {
    pub fn new(total_bytes: usize) -> Self {
        let semaphore = Arc::new(Semaphore::new(total_bytes));
        Self { total_bytes, semaphore, transfers: Mutex::default() }
    }

    pub async fn reserve_bytes(&self, byte_count: usize) -> ApiResult<OwnedSemaphorePermit> {
        let evict_repeatedly = async {
            loop {
                self.evict_transfers(byte_count);
                tokio::time::sleep(MIN_EVICTION_AGE).await;
            }
        };
        tokio::select! {
            biased;
            Ok(reservation) = self.semaphore.clone().acquire_many_owned(byte_count as u32) => {
                Ok(reservation)
            }
            _ = timeout(ADMISSION_TIMEOUT, evict_repeatedly) => Err(ApiError::from_unavailable(
                "overloaded: too many concurrent requests of this kind",
            )),
        }
    }

    /// Sets `reservation` to `byte_count` without waiting, since those bytes are already in memory.
    fn resize_reservation(
        &self,
        mut reservation: OwnedSemaphorePermit,
        byte_count: usize,
    ) -> ApiResult<OwnedSemaphorePermit> {
        let reserved_count = reservation.num_permits();
        drop(reservation.split(reserved_count.saturating_sub(byte_count)));
        let missing_count = byte_count.saturating_sub(reserved_count);
        self.evict_transfers(missing_count);
        let missing_count = u32::try_from(missing_count).unwrap_or(u32::MAX);
        let extension = self.semaphore.clone().try_acquire_many_owned(missing_count);
        reservation.merge(extension.map_err(|_| {
            ApiError::from_unavailable(format!(
                "overloaded: no memory for a response of {byte_count} bytes"
            ))
        })?);
        Ok(reservation)
    }

    pub fn create_empty_reservation(&self) -> OwnedSemaphorePermit {
        self.semaphore.clone().try_acquire_many_owned(0).expect("the budget is never closed")
    }

    /// Resizes `reservation` to the length of `bytes`, and keeps it until they are written or dropped.
    pub fn charge_bytes(
        &self,
        bytes: Bytes,
        reservation: OwnedSemaphorePermit,
    ) -> ApiResult<Bytes> {
        let reservation = self.resize_reservation(reservation, bytes.len())?;
        Ok(Bytes::from_owner(ChargedBytes { bytes, _reservation: reservation }))
    }

    /// Like [`Self::charge_bytes`], but yields chunks, and an error after an eviction.
    pub fn start_transfer(
        &self,
        bytes: Bytes,
        reservation: OwnedSemaphorePermit,
    ) -> ApiResult<impl Stream<Item = Result<Bytes, &'static str>> + use<>> {
        let reservation = self.resize_reservation(reservation, bytes.len())?;
        let transfer = Transfer {
            bytes,
            sent_count: 0,
            started_at: Instant::now(),
            _reservation: reservation,
        };
        let shared = Arc::new(Mutex::new(Some(transfer)));
        let mut transfers = self.transfers.lock();
        transfers.retain(|transfer| transfer.strong_count() > 0);
        transfers.push(Arc::downgrade(&shared));
        let mut next = Some(shared);
        Ok(stream::iter(std::iter::from_fn(move || {
            let shared = next.take()?;
            let mut guard = shared.lock();
            let Some(Transfer { bytes, sent_count, .. }) = &mut *guard else {
                return Some(Err("the reader is slow, and other requests needed the memory"));
            };
            let chunk = Bytes::copy_from_slice(bytes[*sent_count..].chunks(CHUNK_BYTES).next()?);
            *sent_count += chunk.len();
            next = (*sent_count < bytes.len()).then(|| shared.clone());
            Some(Ok(chunk))
        })))
    }

    /// Evicts the transfers that would end last until `byte_count` is free, or they hold at most half
    /// of the budget.
    fn evict_transfers(&self, byte_count: usize) {
        let missing_count = byte_count.saturating_sub(self.semaphore.available_permits());
        if missing_count == 0 {
            return;
        }
        let describe_transfer = |shared: Arc<SharedTransfer>| {
            let guard = shared.lock();
            let Transfer { bytes, sent_count, started_at, .. } = guard.as_ref()?;
            let age = Some(started_at.elapsed()).filter(|age| *age >= MIN_EVICTION_AGE)?;
            let remaining_time =
                age.mul_f64((bytes.len() - sent_count) as f64 / (sent_count + CHUNK_BYTES) as f64);
            Some((remaining_time, bytes.len(), shared.clone()))
        };
        let transfers = self.transfers.lock();
        let mut candidates = Vec::from_iter(
            transfers.iter().filter_map(Weak::upgrade).filter_map(describe_transfer),
        );
        candidates.sort_by_key(|(remaining_time, ..)| *remaining_time);
        let mut held_bytes: usize = candidates.iter().map(|(_, size, _)| size).sum();
        let target_bytes = held_bytes.saturating_sub(missing_count).max(self.total_bytes / 2);
        while held_bytes > target_bytes
            && let Some((_, size, shared)) = candidates.pop()
        {
            *shared.lock() = None;
            held_bytes -= size;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;

    use super::*;

    #[tokio::test]
    async fn request_evicts_only_the_slowest_transfer() {
        const SIZE: usize = 64 * CHUNK_BYTES;
        let (budget, mut transfers) = (Budget::new(2 * SIZE), Vec::new());
        for chunk_count in [1, 63] {
            let reservation = budget.reserve_bytes(SIZE).await.ok().unwrap();
            let mut transfer =
                budget.start_transfer(vec![0; SIZE].into(), reservation).ok().unwrap();
            assert_eq!(transfer.by_ref().take(chunk_count).count().await, chunk_count);
            transfers.push(transfer);
        }
        assert!(budget.reserve_bytes(SIZE).await.is_ok());
        assert!(transfers[0].next().await.unwrap().is_err());
        assert!(transfers[1].next().await.unwrap().is_ok());
        assert_eq!(budget.semaphore.available_permits(), 2 * SIZE);
    }

    #[test]
    fn bytes_are_charged_their_length_until_the_last_slice_is_dropped() {
        let budget = Budget::new(100);
        for (byte_count, expected_free) in [(5, 95), (100, 0), (101, 100)] {
            let reservation = budget.semaphore.clone().try_acquire_many_owned(10).unwrap();
            let remainder = budget
                .charge_bytes(vec![0; byte_count].into(), reservation)
                .map(|bytes| bytes.slice(1..));
            assert_eq!(
                (remainder.is_ok(), budget.semaphore.available_permits()),
                (byte_count <= 100, expected_free)
            );
            drop(remainder);
            assert_eq!(budget.semaphore.available_permits(), 100);
        }
    }
}
