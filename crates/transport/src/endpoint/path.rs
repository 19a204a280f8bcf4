//! Whether datagrams reach one node. A firewall or a changed address loses them without notice, so
//! some ask for an acknowledgement, and frames use the connection while none arrives.

use std::time::{Duration, Instant};

/// Time after an acknowledgement for which none is requested.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(2);
/// It is longer on a node with many peers. Most of its datagrams would otherwise be acknowledged.
const LIFETIME_PER_PEER: Duration = Duration::from_millis(80);
/// Time without the requested acknowledgement after which the path has failed, and between probes.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(500);

/// What to do with one frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// Send it as a datagram, which requests an acknowledgement if there is a token.
    Send(Option<u64>),
    /// Use the connection, resolve the node's name again, and send an empty request with the token.
    Probe(u64),
    UseConnection,
}

/// A new path is assumed to work, so that a first frame needs no handshake.
pub(super) enum Path {
    Confirmed { until: Instant },
    Unconfirmed { token: u64, requested_at: Instant },
    Failed { token: u64, probed_at: Instant },
}

impl Path {
    pub fn new(now: Instant) -> Self {
        Self::Confirmed { until: now }
    }

    pub fn choose_action(&mut self, now: Instant) -> Action {
        match *self {
            Self::Confirmed { until } if now < until => Action::Send(None),
            Self::Confirmed { .. } => {
                let token = rand::random();
                *self = Self::Unconfirmed { token, requested_at: now };
                Action::Send(Some(token))
            }
            Self::Unconfirmed { token, requested_at: since }
            | Self::Failed { token, probed_at: since }
                if now >= since + ACKNOWLEDGEMENT_TIMEOUT =>
            {
                *self = Self::Failed { token, probed_at: now };
                Action::Probe(token)
            }
            Self::Unconfirmed { token, .. } => Action::Send(Some(token)),
            Self::Failed { .. } => Action::UseConnection,
        }
    }

    /// The token keeps a replayed acknowledgement from counting.
    pub fn handle_acknowledgement(
        &mut self,
        now: Instant,
        acknowledged_token: u64,
        peer_count: u32,
    ) {
        if let Self::Unconfirmed { token, .. } | Self::Failed { token, .. } = *self
            && token == acknowledged_token
        {
            *self = Self::Confirmed {
                until: now + CONFIRMATION_LIFETIME.max(LIFETIME_PER_PEER * peer_count),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn path_fails_without_a_fresh_acknowledgement_and_recovers_with_one() {
        let mut now = Instant::now();
        let mut path = Path::new(now);
        let Action::Send(Some(old_token)) = path.choose_action(now) else { panic!("no request") };
        path.handle_acknowledgement(now, old_token, 1);
        assert_eq!(path.choose_action(now), Action::Send(None));

        now += CONFIRMATION_LIFETIME;
        let Action::Send(Some(token)) = path.choose_action(now) else { panic!("no request") };
        path.handle_acknowledgement(now, old_token, 1);
        for _ in 0..2 {
            now += ACKNOWLEDGEMENT_TIMEOUT;
            assert_eq!(path.choose_action(now), Action::Probe(token));
            assert_eq!(path.choose_action(now), Action::UseConnection);
        }
        path.handle_acknowledgement(now, token, 1);
        assert_eq!(path.choose_action(now), Action::Send(None));
    }
}
