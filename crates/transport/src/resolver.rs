//! Resolves host names. A lookup outlives the attempt that started it, and serves the next ones.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::watch;

/// The age of a pending lookup at which callers take the previous result. The system's resolver
/// waits 5 s for each silent name server.
const FRESH_RESULT_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
struct HostState {
    last_result: Option<Result<Vec<SocketAddr>, Arc<io::Error>>>,
    /// Set while a lookup is pending.
    lookup_started_at: Option<Instant>,
}

static HOSTS: LazyLock<Mutex<HashMap<String, watch::Sender<HostState>>>> =
    LazyLock::new(Mutex::default);

/// When a handshake last failed at each address.
static FAILURES: LazyLock<Mutex<HashMap<SocketAddr, Instant>>> = LazyLock::new(Mutex::default);

/// Puts `address` last among those of its host. Another server may accept connections there.
pub(crate) fn record_handshake_failure(address: SocketAddr) {
    FAILURES.lock().insert(address, Instant::now());
}

/// Returns the socket addresses of `address` (`host:port`). Only a host's first lookup can delay it
/// by more than 100 ms. An outdated address is harmless, since a node proves its key.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let (host, port) = (address.rsplit_once(':'))
        .and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)))
        .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "address is not host:port"))?;
    let (mut receiver, started_at) = join_lookup(host)?;
    let completion = receiver.wait_for(|state| state.lookup_started_at != Some(started_at));
    let timeout = FRESH_RESULT_TIMEOUT.saturating_sub(started_at.elapsed());
    _ = tokio::time::timeout(timeout, completion).await;
    let state = receiver.wait_for(|state| state.last_result.is_some()).await;
    let result = state.expect("`HOSTS` keeps the sender").last_result.clone();
    let mut addresses = result.expect("it was awaited").map_err(io::Error::other)?;
    addresses.iter_mut().for_each(|address| address.set_port(port));
    addresses.sort_by_cached_key(|address| FAILURES.lock().get(address).copied());
    Ok(addresses)
}

/// Waits until the host of `address` has been looked up once. Later calls start no lookup.
pub async fn wait_for_first_lookup(address: &str) {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    let has_result =
        HOSTS.lock().get(host).is_some_and(|state| state.borrow().last_result.is_some());
    if !has_result {
        _ = resolve_address(address).await;
    }
}

/// Starts a lookup of `host` unless one is pending, and returns the start time of that lookup.
fn join_lookup(host: &str) -> io::Result<(watch::Receiver<HostState>, Instant)> {
    let mut hosts = HOSTS.lock();
    let sender = hosts.entry(host.to_owned()).or_default();
    if let Some(started_at) = sender.borrow().lookup_started_at {
        return Ok((sender.subscribe(), started_at));
    }
    let (host, started_at) = (host.to_owned(), Instant::now());
    // A runtime would wait for a blocking task at its shutdown.
    std::thread::Builder::new().name("resolver".to_owned()).spawn(move || {
        let result = (host.as_str(), 0).to_socket_addrs().map(Vec::from_iter).map_err(Arc::new);
        let state = HostState { last_result: Some(result), lookup_started_at: None };
        HOSTS.lock()[&host].send_replace(state);
    })?;
    sender.send_modify(|state| state.lookup_started_at = Some(started_at));
    Ok((sender.subscribe(), started_at))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_first_wait_starts_a_lookup() {
        // No other test uses this spelling, so none starts a lookup of it.
        wait_for_first_lookup("LocalHost:7400").await;
        let state = HOSTS.lock()["LocalHost"].subscribe();
        assert!(state.borrow().last_result.is_some());
        wait_for_first_lookup("LocalHost:7402").await;
        assert!(!state.has_changed().unwrap());
    }
}
