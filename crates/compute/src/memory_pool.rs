//! The bytes that the running guests of all lanes of a unit may add to its memory.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use veract_state_machine::TaskKind;

/// A guest of the maximum size: its instance, the copy in its state, and that copy's overhead.
pub const MAX_ACCOUNT_BYTES: usize = 2_176 << 20;
/// What one account leaves to the others, even in a pool of one share.
pub const RESERVE_BYTES: usize = 384 << 20;
const SHARE_BYTES: usize = MAX_ACCOUNT_BYTES + RESERVE_BYTES;

struct MemoryRequest {
    /// An owner, or another kind of work. Only the pool limits a request without one.
    account: Option<TaskKind>,
    byte_count: usize,
    is_granted: bool,
}

#[derive(Default)]
struct PoolState {
    share_count: usize,
    next_ticket: u64,
    /// By ticket.
    requests: BTreeMap<u64, MemoryRequest>,
}

impl PoolState {
    /// Whether `ticket` fits in `capacity`, where each request counts `get_bytes`. It may overtake an
    /// earlier request only if that still fits once its own predecessors have ended.
    fn has_room(
        &self,
        ticket: u64,
        capacity: usize,
        get_bytes: impl Fn(&MemoryRequest) -> usize,
    ) -> bool {
        let mut used_bytes = get_bytes(&self.requests[&ticket]);
        for (other, request) in self.requests.iter().rev() {
            if request.is_granted {
                used_bytes += get_bytes(request);
            } else if *other < ticket && used_bytes + get_bytes(request) > capacity {
                return false;
            }
        }
        used_bytes <= capacity
    }
}

/// It holds 2.5 GiB for each [`PoolShare`], and at least that.
#[derive(Clone, Default)]
pub struct MemoryPool(Arc<Mutex<PoolState>>);

impl MemoryPool {
    pub fn add_share(&self) -> PoolShare {
        self.0.lock().share_count += 1;
        PoolShare(self.clone())
    }

    /// Returns an empty reservation at the end of the queue.
    pub fn create_reservation(&self, account: Option<TaskKind>) -> Reservation {
        let mut state = self.0.lock();
        state.next_ticket += 1;
        Reservation { pool: self.clone(), ticket: state.next_ticket, account }
    }
}

/// One lane's part of the capacity of a pool.
pub struct PoolShare(pub MemoryPool);

impl Drop for PoolShare {
    fn drop(&mut self) {
        self.0.0.lock().share_count -= 1;
    }
}

pub struct Reservation {
    pool: MemoryPool,
    ticket: u64,
    pub account: Option<TaskKind>,
}

impl Reservation {
    /// Returns whether the reservation now holds `byte_count`. Otherwise it holds nothing, so that
    /// growing ones cannot deadlock, and keeps its position in the queue.
    pub fn try_resize(&self, byte_count: usize) -> bool {
        let (mut state, account) = (self.pool.0.lock(), self.account);
        let request = MemoryRequest { account, byte_count, is_granted: false };
        state.requests.insert(self.ticket, request);
        let capacity = state.share_count.max(1) * SHARE_BYTES;
        let get_account_bytes =
            |request: &MemoryRequest| match account.is_some() && request.account == account {
                true => request.byte_count.min(MAX_ACCOUNT_BYTES),
                false => 0,
            };
        let get_pool_bytes =
            |request: &MemoryRequest| request.byte_count.min(capacity - RESERVE_BYTES);
        let is_granted = state.has_room(self.ticket, MAX_ACCOUNT_BYTES, get_account_bytes)
            && state.has_room(self.ticket, capacity, get_pool_bytes);
        state.requests.insert(self.ticket, MemoryRequest { account, byte_count, is_granted });
        is_granted
    }

    /// Withdraws the request, and keeps its position in the queue.
    pub fn release_bytes(&self) {
        self.pool.0.lock().requests.remove(&self.ticket);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.release_bytes();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_reservations<const N: usize>(
        pool: &MemoryPool,
        owners: [u64; N],
    ) -> [Reservation; N] {
        owners.map(|owner| pool.create_reservation(Some(TaskKind::Execution(owner))))
    }

    #[test]
    fn small_requests_overtake_a_large_one_without_starving_it() {
        let pool = MemoryPool::default();
        let [running, large, first, second] = create_reservations(&pool, [0, 0, 1, 2]);
        assert!(running.try_resize(RESERVE_BYTES) && !large.try_resize(MAX_ACCOUNT_BYTES));
        assert!(first.try_resize(RESERVE_BYTES) && !second.try_resize(RESERVE_BYTES));
        drop(running);
        assert!(!second.try_resize(RESERVE_BYTES) && large.try_resize(MAX_ACCOUNT_BYTES));
    }

    #[test]
    fn owner_leaves_the_share_of_a_second_lane_to_others() {
        let pool = MemoryPool::default();
        let _shares = [pool.add_share(), pool.add_share()];
        let reservations = create_reservations(&pool, [0, 0, 1, 2]);
        let outcomes = reservations.each_ref().map(|request| request.try_resize(MAX_ACCOUNT_BYTES));
        assert_eq!(outcomes, [true, false, true, false]);
    }
}
