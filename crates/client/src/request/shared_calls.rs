//! Lets concurrent equal calls share one request, without returning an older answer to any of them.

use std::hash::Hash;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{ClientError, Result};

struct CallState<T> {
    is_running: bool,
    /// The last result, and when its request started.
    last: Option<(Instant, Result<T>)>,
}

/// Runs one request per key at a time. The calls that arrive meanwhile share the next one.
pub(super) struct SharedCalls<K, T>(Mutex<HashMap<K, watch::Sender<CallState<T>>>>);

impl<K, T> Default for SharedCalls<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

/// One call's interest in a key, which ends even if the call is cancelled.
struct Participant<'a, K: Eq + Hash, T> {
    calls: &'a SharedCalls<K, T>,
    key: K,
    sender: watch::Sender<CallState<T>>,
    receiver: Option<watch::Receiver<CallState<T>>>,
    is_requester: bool,
}

impl<K: Eq + Hash, T> Drop for Participant<'_, K, T> {
    fn drop(&mut self) {
        if self.is_requester {
            self.sender.send_modify(|state| state.is_running = false);
        }
        let mut states = self.calls.0.lock();
        self.receiver = None;
        if self.sender.receiver_count() == 0 {
            states.remove(&self.key);
        }
    }
}

impl<K: Clone + Eq + Hash, T: Clone> SharedCalls<K, T> {
    /// Returns the result of a request for `key` that started after this call. If that is this call's
    /// own, `send_request` gets what is left of `timeout`.
    pub async fn share_request<F: Future<Output = Result<T>>>(
        &self,
        key: K,
        timeout: Duration,
        send_request: impl FnOnce(Duration) -> F,
    ) -> Result<T> {
        let (called_at, mut participant) = (Instant::now(), self.add_participant(key));
        let mut remaining = timeout;
        loop {
            let Participant { sender, receiver, is_requester, .. } = &mut participant;
            let receiver = receiver.as_mut().expect("only the drop takes the receiver");
            if let Some((started_at, result)) = &receiver.borrow_and_update().last
                && *started_at > called_at
            {
                return result.clone();
            }
            sender.send_if_modified(|state| {
                *is_requester = !std::mem::replace(&mut state.is_running, true);
                false
            });
            if *is_requester {
                break;
            }
            if tokio::time::timeout(remaining, receiver.changed()).await.is_err() {
                let cause = "an equal request of this client has no answer yet".to_owned();
                return Err(ClientError::Timeout { timeout, cause });
            }
            remaining = timeout.saturating_sub(called_at.elapsed());
        }
        let started_at = Instant::now();
        let result = send_request(remaining).await;
        // Another caller may have a longer timeout.
        if !matches!(result, Err(ClientError::Timeout { .. })) {
            participant.sender.send_if_modified(|state| {
                state.last = Some((started_at, result.clone()));
                false
            });
        }
        result
    }

    fn add_participant(&self, key: K) -> Participant<'_, K, T> {
        let mut states = self.0.lock();
        let create_state = || watch::Sender::new(CallState { is_running: false, last: None });
        let sender = states.entry(key.clone()).or_insert_with(create_state).clone();
        let receiver = Some(sender.subscribe());
        Participant { calls: self, key, sender, receiver, is_requester: false }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures::{FutureExt, future::join_all};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    #[tokio::test]
    async fn calls_during_a_request_share_the_next_one() {
        let (calls, request_count) = (SharedCalls::default(), AtomicU64::new(0));
        let send_request = async |_| {
            let number = request_count.fetch_add(1, Relaxed);
            tokio::time::sleep(Duration::from_millis(1)).await;
            Ok(number)
        };
        let mut shared = Vec::from_iter(
            [0; 10]
                .into_iter()
                .chain([1])
                .map(|key| calls.share_request(key, TIMEOUT, send_request).boxed()),
        );
        // All calls start before the first request ends.
        shared.iter_mut().for_each(|call| assert_eq!(call.now_or_never(), None));
        let expected = [0, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1].map(Ok);
        assert_eq!(join_all(shared).await, expected);
        assert!(calls.0.lock().is_empty());
    }

    #[tokio::test]
    async fn waiting_call_takes_over_from_a_cancelled_one_and_keeps_its_timeout() {
        let calls = SharedCalls::default();
        let mut first = calls.share_request(0, TIMEOUT, |_| std::future::pending()).boxed();
        let mut second = calls.share_request(0, TIMEOUT, async |_| Ok(2)).boxed();
        assert_eq!([(&mut first).now_or_never(), (&mut second).now_or_never()], [None, None]);
        let third = calls.share_request(0, Duration::from_millis(1), async |_| Ok(3)).await;
        assert!(matches!(third, Err(ClientError::Timeout { .. })));
        drop(first);
        assert_eq!(second.await, Ok(2));
    }
}
