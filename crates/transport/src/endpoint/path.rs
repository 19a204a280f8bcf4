//! Whether datagrams reach one node, and how large and how many. A firewall, a small MTU or congestion
//! loses them without notice, so some ask for an acknowledgement, and frames use the connection while
//! none arrives.

use std::time::{Duration, Instant};

/// Time after an acknowledgement for which none is requested.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(2);
/// It is longer on a node with many peers. Most of its datagrams would otherwise be acknowledged.
const LIFETIME_PER_PEER: Duration = Duration::from_millis(80);
/// Time without the requested acknowledgement after which the path has failed, and between probes.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(500);
/// The UDP payload that fits the minimum MTU of IPv6. A larger size needs a probe (RFC 8899).
const BASE_DATAGRAM_BYTES: usize = 1232;
/// Time after an unacknowledged probe of a size for which larger frames use the connection.
const SIZE_PROBE_INTERVAL: Duration = Duration::from_secs(600);
/// The most bytes since the last acknowledgement. Further frames use the connection, whose congestion
/// control then governs the flow (RFC 8085).
const WINDOW_BYTES: usize = 64 << 10;

/// What to do with one frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// Send it as a datagram, which requests an acknowledgement if there is a token.
    Send(Option<u64>),
    /// The same, and repeat it on the connection if [`Path::is_size_unconfirmed`] holds later.
    ProbeSize(u64),
    /// Use the connection, resolve the node's name again, and send an empty request with the token.
    Probe(u64),
    UseConnection,
}

enum Reachability {
    Confirmed { until: Instant },
    Unconfirmed { token: u64, requested_at: Instant },
    Failed { token: u64, probed_at: Instant },
}

struct SizeProbe {
    token: u64,
    byte_count: usize,
    sent_at: Instant,
}

/// A new path is assumed to work, so that a first frame needs no handshake.
pub(super) struct Path {
    reachability: Reachability,
    unacknowledged_bytes: usize,
    /// The largest acknowledged datagram, which counts until `size_expires_at`.
    confirmed_bytes: usize,
    size_expires_at: Instant,
    size_probe: Option<SizeProbe>,
}

impl Path {
    pub fn new(now: Instant) -> Self {
        Self {
            reachability: Reachability::Confirmed { until: now },
            unacknowledged_bytes: 0,
            confirmed_bytes: 0,
            size_expires_at: now,
            size_probe: None,
        }
    }

    pub fn choose_action(&mut self, now: Instant, byte_count: usize) -> Action {
        match self.reachability {
            Reachability::Unconfirmed { token, requested_at: since }
            | Reachability::Failed { token, probed_at: since }
                if now >= since + ACKNOWLEDGEMENT_TIMEOUT =>
            {
                self.reachability = Reachability::Failed { token, probed_at: now };
                return Action::Probe(token);
            }
            Reachability::Failed { .. } => return Action::UseConnection,
            _ if self.unacknowledged_bytes >= WINDOW_BYTES => return Action::UseConnection,
            _ => {}
        }
        let is_size_confirmed = byte_count <= self.confirmed_bytes && now < self.size_expires_at;
        if byte_count > BASE_DATAGRAM_BYTES && !is_size_confirmed {
            return self.probe_size(now, byte_count);
        }
        self.unacknowledged_bytes += byte_count;
        if let Reachability::Confirmed { until } = self.reachability
            && (now >= until || self.unacknowledged_bytes >= WINDOW_BYTES / 2)
        {
            self.reachability = Reachability::Unconfirmed {
                token: veract_protocol::generate_nonce(),
                requested_at: now,
            };
        }
        Action::Send(self.get_token())
    }

    pub fn is_size_unconfirmed(&self, token: u64) -> bool {
        self.size_probe.as_ref().is_some_and(|probe| probe.token == token)
    }

    /// The token keeps a replayed acknowledgement from counting.
    pub fn handle_acknowledgement(&mut self, now: Instant, token: u64, peer_count: u32) {
        let until = now + CONFIRMATION_LIFETIME.max(LIFETIME_PER_PEER * peer_count);
        if let Some(probe) = self.size_probe.take_if(|probe| probe.token == token) {
            (self.confirmed_bytes, self.size_expires_at) = (probe.byte_count, until);
        } else if self.get_token() == Some(token) {
            (self.reachability, self.unacknowledged_bytes) = (Reachability::Confirmed { until }, 0);
        }
    }

    fn get_token(&self) -> Option<u64> {
        match self.reachability {
            Reachability::Confirmed { .. } => None,
            Reachability::Unconfirmed { token, .. } | Reachability::Failed { token, .. } => {
                Some(token)
            }
        }
    }

    fn probe_size(&mut self, now: Instant, byte_count: usize) -> Action {
        if self.size_probe.as_ref().is_some_and(|probe| now < probe.sent_at + SIZE_PROBE_INTERVAL) {
            return Action::UseConnection;
        }
        let token = veract_protocol::generate_nonce();
        self.size_probe = Some(SizeProbe { token, byte_count, sent_at: now });
        Action::ProbeSize(token)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn path_fails_without_a_fresh_acknowledgement_and_recovers_with_one() {
        let mut now = Instant::now();
        let mut path = Path::new(now);
        let Action::Send(Some(old_token)) = path.choose_action(now, 100) else {
            panic!("no request")
        };
        path.handle_acknowledgement(now, old_token, 1);
        assert_eq!(path.choose_action(now, 100), Action::Send(None));

        now += CONFIRMATION_LIFETIME;
        let Action::Send(Some(token)) = path.choose_action(now, 100) else { panic!("no request") };
        path.handle_acknowledgement(now, old_token, 1);
        for _ in 0..2 {
            now += ACKNOWLEDGEMENT_TIMEOUT;
            assert_eq!(path.choose_action(now, 100), Action::Probe(token));
            assert_eq!(path.choose_action(now, 100), Action::UseConnection);
        }
        path.handle_acknowledgement(now, token, 1);
        assert_eq!(path.choose_action(now, 100), Action::Send(None));
    }

    #[test]
    fn acknowledgement_confirms_only_the_size_of_its_probe() {
        let now = Instant::now();
        let mut path = Path::new(now);
        let Action::ProbeSize(token) = path.choose_action(now, 2_000) else { panic!("no probe") };
        assert_eq!(path.choose_action(now, 2_000), Action::UseConnection);
        path.handle_acknowledgement(now, token, 1);
        assert!(matches!(path.choose_action(now, 2_000), Action::Send(_)));
        assert!(matches!(path.choose_action(now, 2_001), Action::ProbeSize(_)));
    }

    #[test]
    fn frames_beyond_the_window_use_the_connection_until_an_acknowledgement() {
        let now = Instant::now();
        let mut path = Path::new(now);
        for _ in 0..3 {
            let actions = Vec::from_iter((0..64).map(|_| path.choose_action(now, 1024)));
            let Action::Send(Some(token)) = actions[63] else { panic!("no request") };
            assert_eq!(path.choose_action(now, 1024), Action::UseConnection);
            path.handle_acknowledgement(now, token, 1);
        }
    }
}
