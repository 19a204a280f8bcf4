//! Lets an empty replica start at its leader's last certificate instead of height 1.
//!
//! The application builds and installs that **base**. It travels like an outline.

use std::sync::Arc;

use veract_protocol::{Certificate, LaneId, NodeId, Result, SECOND};
use veract_state_machine::{Context, TaskKind};

use super::{Completion, Replica, TaskResult, outline_transfer::EncodedOutline};
use crate::{
    Application, BaseOffer,
    clock::Uptime,
    wire::{Body, OutlineBody},
};

/// Stands for the base in the messages of an outline transfer.
pub(super) const BASE_LANE: LaneId = LaneId::ARCHIVE;
/// After this time without a part of the base, the replica is refilled from height 1.
const BASE_TIMEOUT: u64 = 10 * SECOND;

impl Replica {
    /// With `accepts_base`, an empty log stores no certified block before the leader has offered a base
    /// or refused one.
    pub fn with_base_request(mut self, accepts_base: bool) -> Self {
        self.base_deadline = accepts_base.then_some(Uptime::MAX);
        self
    }

    /// Sets whether the owner still lacks what precedes its base. Such a replica votes, but avoids every role.
    pub fn set_backfilling(&mut self, is_backfilling: bool) {
        self.is_backfilling = is_backfilling;
    }

    pub fn is_backfilling(&self) -> bool {
        self.is_backfilling
    }

    pub(super) fn awaits_base(&self) -> bool {
        self.base_deadline.is_some() && self.log().get_last().height == 0
    }

    pub(super) fn has_requested_base(&self) -> bool {
        self.awaits_base() && self.announced_height > 0
    }

    /// Returns whether an append with `certificate` counts only as a heartbeat.
    pub(super) fn postpones_append(&mut self, certificate: Option<&Arc<Certificate>>) -> bool {
        self.base_deadline.take_if(|_| certificate.is_none());
        self.awaits_base()
    }

    pub(super) fn request_base<C>(&mut self, context: &mut Context<C>) {
        let now = self.clock.uptime;
        let Some(leader) = self.get_leader().filter(|_| self.has_requested_base()) else { return };
        if self.base_deadline == Some(Uptime::MAX) {
            self.extend_base_deadline();
        }
        if self.base_deadline.take_if(|deadline| now >= *deadline).is_some() {
            tracing::warn!(%leader, "the leader has sent no base, so the refill starts at height 1");
        } else if now >= self.outline_transfer.request_at {
            self.request_outline_part(context, leader, BASE_LANE);
        }
    }

    pub(super) fn extend_base_deadline(&mut self) {
        self.base_deadline = self.base_deadline.map(|_| self.clock.uptime + BASE_TIMEOUT);
    }

    /// After a recovery, the leader offers no base until it has a certificate of the new history.
    pub(super) fn start_base_read<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        application: &impl Application,
        requester: NodeId,
    ) {
        let certificate = self.get_certificate().filter(|_| self.is_in_current_history());
        let Some(certificate) = certificate.cloned() else {
            return self.send(context, vec![requester], Body::Outline(OutlineBody::NoBase), &[]);
        };
        let (lane, height) = (BASE_LANE, certificate.vote.height);
        match application.offer_base(&context.registry, certificate) {
            BaseOffer::Absent => {
                self.send(context, vec![requester], Body::Outline(OutlineBody::NoBase), &[])
            }
            BaseOffer::Pending => {}
            BaseOffer::Available(read_base) => {
                self.outline_transfer.served.insert(lane, (None, self.clock.uptime));
                context.spawn(TaskKind::Background, move || {
                    let outline = read_base().map(|bytes| EncodedOutline::new(lane, height, bytes));
                    Completion(TaskResult::OutlineRead { requester, lane, outline }).into()
                });
            }
        }
    }

    /// Blocks this machine, which has nothing else to do. The gate has not opened yet.
    pub(super) fn install_base<C>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
        bytes: &[u8],
    ) -> Result<()> {
        let result = application.install_base(bytes);
        self.reopen_log(&context.registry);
        if !self.awaits_base() {
            tracing::info!(height = self.log().get_last().height, "starting from a base");
            context.count("replication_installed_bases", 1);
            self.is_application_complete = false;
        }
        result
    }
}
