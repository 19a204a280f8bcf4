//! Keeps a suspended unit idle until the storage nodes of its site have caught up.
//!
//! After a site's isolation they need its capacity to catch up. The unit's reads would go to the other
//! sites instead, and the lane's leader and schedulers would follow its committee memberships into the site.

use futures::future::join_all;
use veract_packets::{Request, Response};
use veract_protocol::{NodeId, NodeStatus, Registry};
use veract_state_machine::{Address, Instant};

use crate::{
    committee_memberships::list_served_lanes,
    storage::{LOAD_REPLICA_COUNT, MAX_REPLICA_LAG, REQUEST_TIMEOUT},
    tasks::Io,
};

/// The end of a probe.
pub struct SiteProbed {
    lagging_count: usize,
    current_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SiteState {
    Unknown,
    Lagging,
    Current,
}

#[derive(Default)]
pub struct SiteMonitor {
    is_probing: bool,
    /// Each probe asks the next few replicas.
    probe_count: usize,
    /// Until when the last probe with each outcome counts.
    lagging_until: Instant,
    current_until: Instant,
}

impl SiteMonitor {
    /// Returns `Current` for a unit that need not wait: one that is not suspended, has no site, or
    /// keeps a committee membership for lack of substitutes.
    pub fn get_state(&self, registry: &Registry, unit: NodeId, now: Instant) -> SiteState {
        let is_suspended =
            registry.get_node(unit).is_ok_and(|node| node.status == NodeStatus::Suspended);
        if !is_suspended
            || registry.get_site(unit).is_none()
            || now < self.current_until
            || !list_served_lanes(registry, unit).is_empty()
        {
            SiteState::Current
        } else if now < self.lagging_until {
            SiteState::Lagging
        } else {
            SiteState::Unknown
        }
    }

    /// Compares some replicas of the site with the lane's leader, whose height must be known.
    pub fn start_probe(&mut self, io: &Io) {
        let (registry, unit) = (io.registry(), io.identity.node_id);
        let site = registry.get_site(unit);
        if site.is_none() || std::mem::replace(&mut self.is_probing, true) {
            return;
        }
        let mut local = registry.get_replicas(io.lane).to_vec();
        local.retain(|node| registry.get_site(*node) == site);
        let offset =
            (usize::from(unit.0) + self.probe_count * LOAD_REPLICA_COUNT) % local.len().max(1);
        local.rotate_left(offset);
        local.truncate(LOAD_REPLICA_COUNT);
        self.probe_count += 1;
        io.start_task(async move |io| {
            let outcomes = join_all(local.into_iter().map(|node| is_lagging(&io, node))).await;
            let count_outcomes =
                |expected| outcomes.iter().filter(|outcome| **outcome == Some(expected)).count();
            io.emit_event(SiteProbed {
                lagging_count: count_outcomes(true),
                current_count: count_outcomes(false),
            });
        });
    }

    /// One replica, or a minority of those that answer, may lag for good and for reasons of its own.
    pub fn finish_probe(
        &mut self,
        now: Instant,
        SiteProbed { lagging_count, current_count }: SiteProbed,
    ) {
        self.is_probing = false;
        let is_site_lagging = lagging_count > 1 && lagging_count >= current_count;
        let until = if is_site_lagging { &mut self.lagging_until } else { &mut self.current_until };
        *until = now + 2 * REQUEST_TIMEOUT;
    }
}

/// A replica that is catching up refuses the request. `None` stands for a silent one, which may never return.
async fn is_lagging(io: &Io, replica: NodeId) -> Option<bool> {
    let (address, leader_height) =
        (Address::for_node(replica, io.lane), io.replicas.lock().leader_height);
    match io.try_request(address, Request::GetStatus, REQUEST_TIMEOUT).await? {
        Ok(Response::Status(status)) => {
            Some(status.height < leader_height.saturating_sub(MAX_REPLICA_LAG))
        }
        _ => Some(true),
    }
}
