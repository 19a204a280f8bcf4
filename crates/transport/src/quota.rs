//! A connection limit that idle connections cannot exhaust.
//!
//! A limit that refused new connections would let whoever filled it lock everyone else out. This
//! one always admits, and evicts the least recently active connection of the source address that
//! holds the most.

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The connections that count against one limit.
pub struct Quota {
    limit: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// No list is empty.
    connections_by_source: HashMap<IpAddr, Vec<Arc<Connection>>>,
    connection_count: usize,
}

struct Connection {
    source: IpAddr,
    last_activity: Mutex<Instant>,
    eviction: Notify,
}

/// One admitted connection. Dropping it releases its share of the limit.
pub struct QuotaSlot {
    quota: Arc<Quota>,
    connection: Arc<Connection>,
}

impl Quota {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, state: Mutex::default() })
    }

    /// Admits a connection from `address`, and evicts another if the limit is reached.
    pub fn admit_connection(self: &Arc<Self>, address: IpAddr) -> QuotaSlot {
        let connection = Arc::new(Connection {
            source: get_source_prefix(address),
            last_activity: Mutex::new(Instant::now()),
            eviction: Notify::new(),
        });
        let mut state = self.state.lock();
        if state.connection_count >= self.limit
            && let Some(evicted) = state.choose_eviction()
        {
            state.remove_connection(&evicted);
            evicted.eviction.notify_one();
        }
        state.connections_by_source.entry(connection.source).or_default().push(connection.clone());
        state.connection_count += 1;
        QuotaSlot { quota: self.clone(), connection }
    }
}

impl State {
    fn choose_eviction(&self) -> Option<Arc<Connection>> {
        let lists = || self.connections_by_source.values();
        let max_count = lists().map(Vec::len).max()?;
        let candidates = lists().filter(|list| list.len() == max_count).flatten();
        candidates.min_by_key(|connection| *connection.last_activity.lock()).cloned()
    }

    fn remove_connection(&mut self, connection: &Arc<Connection>) {
        let Some(list) = self.connections_by_source.get_mut(&connection.source) else { return };
        let Some(index) = list.iter().position(|other| Arc::ptr_eq(other, connection)) else {
            return;
        };
        list.swap_remove(index);
        self.connection_count -= 1;
        if list.is_empty() {
            self.connections_by_source.remove(&connection.source);
        }
    }
}

impl QuotaSlot {
    pub fn record_activity(&self) {
        *self.connection.last_activity.lock() = Instant::now();
    }

    pub fn get_idle_time(&self) -> Duration {
        self.connection.last_activity.lock().elapsed()
    }

    /// Completes when the connection must close so that another is admitted.
    pub async fn wait_for_eviction(&self) {
        self.connection.eviction.notified().await;
    }
}

impl Drop for QuotaSlot {
    fn drop(&mut self) {
        self.quota.state.lock().remove_connection(&self.connection);
    }
}

/// One IPv6 subscriber controls a whole /64, so that prefix counts as one source.
fn get_source_prefix(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn evicts_the_idlest_connection_of_the_largest_source() {
        let quota = Quota::new(3);
        let addresses = ["192.0.2.1", "2001:db8::1", "2001:db8::2"];
        let slots = addresses.map(|address| quota.admit_connection(address.parse().unwrap()));
        std::thread::sleep(Duration::from_millis(1));
        slots[1].record_activity();
        let new_slot = quota.admit_connection("192.0.2.2".parse().unwrap());
        let evicted =
            slots.each_ref().map(|slot| slot.wait_for_eviction().now_or_never().is_some());
        assert_eq!(evicted, [false, false, true]);
        drop((slots, new_slot));
        assert_eq!(quota.state.lock().connection_count, 0);
    }
}
