//! The checks on incoming packets that need no lane state. They run off the lane's thread.

use std::sync::Arc;

use veract_packets::{
    CutPacket, MAX_POLLED_CHANNELS, Packet, Penalty, Request, Response, ValidatorPacket,
};
use veract_protocol::{
    Attested, Error, Hash, Height, LaneHead, LaneId, Message, MessageId, NodeId, NodeRole,
    Proposal, ProposalHeader, Registry, RegistryVersion, Result, ShardId,
    admission::{
        PageKey, verify_client_messages, verify_deliveries, verify_proposal,
        verify_scheduler_signatures,
    },
    ensure,
    limits::{
        MAX_BATCH_ITEMS, MAX_BLOB_BYTES, MAX_ESCALATION_BATCH_ITEMS, MAX_MODULE_BYTES,
        MAX_PROPOSAL_BYTES, check_limit,
    },
    policy::MeterReading,
};
use veract_replication::{Prepared, Replica};
use veract_state_machine::{Address, Peer};

use crate::{cut_packets::check_packet, step::Append};

/// A packet whose sender's role and signatures are verified.
pub enum Input {
    Replication(NodeId, Prepared),
    Cuts(NodeId, CutPacket),
    Archive(NodeId, Box<veract_archive::Message>),
    Request {
        lane: LaneId,
        id: u64,
        request: Result<Box<Request>>,
    },
    Validators(NodeId, ValidatorPacket),
    /// A request that another storage node has passed on, with the block that its answer must cover.
    ValidatorRequest {
        lane: LaneId,
        id: u64,
        request: Result<Box<Request>>,
        block: Option<LaneHead>,
    },
    ValidatorAnswer {
        lane: LaneId,
        id: u64,
        validator: NodeId,
        answer: Box<Result<Response>>,
    },
    Lane(LaneInput),
    /// The registry that results from a verified update, if the peer had one.
    Registry(Option<Arc<Registry>>),
    AcceptDataLoss,
}

#[allow(clippy::large_enum_variant, reason = "most inputs are proposals")]
pub enum LaneInput {
    /// With the id of its request.
    Append(u64, Box<Append>),
    Leader(LeaderInput),
    Penalties(Vec<Penalty>),
}

/// A packet that only the lane's leader acts on.
pub enum LeaderInput {
    Heartbeat { node: NodeId, registry_version: RegistryVersion, epochs: Vec<Height> },
    WakeupLatency { node: NodeId, latency: u32, requested_at: Option<u64> },
    Standby(NodeId),
    GrantRequest { scheduler: NodeId, nonce: u128, shards: Vec<ShardId> },
    RequestPage { grant: Hash, shard: ShardId, end: PageKey, max_count: u32 },
    SnapshotProgress { grant: Hash, part_count: u32 },
    Propose(Proposal),
    ForgedProposal(ProposalHeader),
    Subscribe { unit: NodeId, shards: Vec<ShardId>, after_height: Height, is_saturated: bool },
    ReleaseGrant { scheduler: NodeId, grant: Hash },
    EscalateMessages(Vec<(MessageId, Result<Message>)>),
    EscalateDeliveries(Attested<Message>, Vec<Hash>),
    ReportPeer { reporter: NodeId, shard: ShardId, unit: NodeId },
    UnitReport(NodeId, veract_packets::UnitReport),
    ReportUsage(NodeId, Vec<MeterReading>),
    ValidatorStatus(NodeId, Vec<veract_packets::LaneReadiness>),
}

impl Input {
    pub(crate) fn from_packet(
        registry: &Registry,
        lane: LaneId,
        from: Address,
        packet: Packet,
    ) -> Result<Self> {
        Ok(match packet {
            Packet::Replication(bytes) | Packet::UnorderedReplication(bytes) => {
                let replica = from.peer.require_role(registry, NodeRole::Storage)?;
                ensure!(
                    registry.parameters().get_committing_lane(lane) == lane,
                    Malformed,
                    "lane {lane} has no Raft log of its own"
                );
                let message = Replica::prepare(registry, lane, bytes)?;
                verify_scheduler_signatures(registry, message.appended_blocks())?;
                Self::Replication(replica, message)
            }
            Packet::Cuts(packet) => {
                let replica = from.peer.require_role(registry, NodeRole::Storage)?;
                Self::Cuts(replica, check_packet(registry, packet)?)
            }
            Packet::Archive(bytes) => {
                let node = from.peer.require_role(registry, NodeRole::Storage)?;
                Self::Archive(node, veract_archive::Message::decode(&bytes)?.into())
            }
            Packet::Request { id, request } => {
                ensure!(lane != LaneId::CUTS, Malformed, "the lane of cuts serves no requests");
                match (check_request(registry, lane, from.peer, &request), *request) {
                    (check, Request::AppendCursor(cursor)) => Self::Lane(LaneInput::Append(
                        id,
                        check.map(|()| Append::Cursor(cursor).into())?,
                    )),
                    (check, request) => {
                        Self::Request { lane, id, request: check.map(|()| request.into()) }
                    }
                }
            }
            Packet::Validators(packet) => {
                let node = from.peer.require_role(registry, NodeRole::Storage)?;
                match packet {
                    ValidatorPacket::Status(lanes) if lane == LaneId::CONTROL => {
                        Self::Lane(LaneInput::Leader(LeaderInput::ValidatorStatus(node, lanes)))
                    }
                    packet => Self::Validators(node, packet),
                }
            }
            Packet::ValidatorRequest { id, request, block } => {
                from.peer.require_role(registry, NodeRole::Storage)?;
                let request = check_request(registry, lane, from.peer, &request).map(|()| request);
                Self::ValidatorRequest { lane, id, request, block }
            }
            Packet::Response { id, response } if lane != LaneId::CONTROL => {
                let validator = from.peer.require_role(registry, NodeRole::Storage)?;
                Self::ValidatorAnswer { lane, id, validator, answer: response }
            }
            Packet::Response { response, .. } => {
                from.peer.require_role(registry, NodeRole::Storage)?;
                Self::Registry(match *response {
                    Ok(Response::Registry(Some(update))) => {
                        Some(registry.apply_update(&update)?.into())
                    }
                    _ => None,
                })
            }
            Packet::Penalties(penalties) => {
                from.peer.require_role(registry, NodeRole::Storage)?;
                Self::Lane(LaneInput::Penalties(penalties))
            }
            Packet::AcceptDataLoss if from.peer == Peer::Operator => Self::AcceptDataLoss,
            packet => Self::Lane(LaneInput::Leader(LeaderInput::from_packet(
                registry, lane, from.peer, packet,
            )?)),
        })
    }
}

impl LeaderInput {
    fn from_packet(registry: &Registry, lane: LaneId, peer: Peer, packet: Packet) -> Result<Self> {
        Ok(match (packet, peer) {
            (Packet::Heartbeat { registry_version, epochs }, Peer::Node(node)) => {
                check_limit("epoch count", epochs.len(), MAX_BATCH_ITEMS)?;
                Self::Heartbeat { node, registry_version, epochs }
            }
            (Packet::WakeupLatency { latency, requested_at }, Peer::Node(node)) => {
                Self::WakeupLatency { node, latency, requested_at }
            }
            (Packet::Standby, _) => {
                Self::Standby(peer.require_role(registry, NodeRole::Scheduler)?)
            }
            (Packet::GrantRequest { nonce, shards }, _) => Self::GrantRequest {
                scheduler: peer.require_role(registry, NodeRole::Scheduler)?,
                nonce,
                shards,
            },
            (Packet::RequestPage { grant, shard, end, max_count }, Peer::Node(_)) => {
                Self::RequestPage { grant, shard, end, max_count }
            }
            (Packet::SnapshotProgress { grant, part_count }, Peer::Node(_)) => {
                Self::SnapshotProgress { grant, part_count }
            }
            (Packet::Propose(proposal), _) => {
                require_sender(peer, proposal.header.scheduler)?;
                match verify_proposal(registry, &proposal) {
                    Err(Error::InvalidSignature(_)) => Self::ForgedProposal(proposal.header),
                    result => result.map(|()| Self::Propose(Arc::unwrap_or_clone(proposal)))?,
                }
            }
            (Packet::Subscribe { shards, after_height, is_saturated }, _) => {
                check_shards(registry, lane, &shards)?;
                Self::Subscribe {
                    unit: peer.require_role(registry, NodeRole::Compute)?,
                    shards,
                    after_height,
                    is_saturated,
                }
            }
            (Packet::ReleaseGrant(grant), Peer::Node(scheduler)) => {
                Self::ReleaseGrant { scheduler, grant }
            }
            (Packet::Submit { mut messages, .. }, _) => {
                messages.truncate(MAX_ESCALATION_BATCH_ITEMS);
                Self::EscalateMessages(verify_client_messages(registry, messages)?)
            }
            (Packet::Deliver(deliveries), _) => {
                require_sender(peer, deliveries.signer)?;
                ensure!(deliveries.premise.is_none(), Malformed, "an escalation has a premise");
                let message_ids = verify_deliveries(registry, &deliveries)?;
                Self::EscalateDeliveries(deliveries, message_ids)
            }
            (Packet::ReportPeer { shard, unit }, _) => Self::ReportPeer {
                reporter: peer.require_role(registry, NodeRole::Compute)?,
                shard,
                unit,
            },
            (Packet::UnitReport(report), _) => {
                Self::UnitReport(peer.require_role(registry, NodeRole::Compute)?, report)
            }
            (Packet::ReportUsage(readings), _) => {
                check_limit("meter reading count", readings.len(), MAX_BATCH_ITEMS)?;
                Self::ReportUsage(peer.require_role(registry, NodeRole::Compute)?, readings)
            }
            _ => return Err(Error::Malformed("packet is not for a storage node".to_owned())),
        })
    }
}

fn require_sender(peer: Peer, signer: NodeId) -> Result<()> {
    ensure!(peer == Peer::Node(signer), Unauthorized, "only node {signer} may send what it signed");
    Ok(())
}

fn check_shards(registry: &Registry, lane: LaneId, shards: &[ShardId]) -> Result<()> {
    ensure!(
        shards.is_sorted_by(|left, right| left < right)
            && shards.iter().all(|shard| registry.get_lane(*shard) == lane),
        Malformed,
        "shards must be ascending and belong to lane {lane}"
    );
    Ok(())
}

fn check_request(registry: &Registry, lane: LaneId, peer: Peer, request: &Request) -> Result<()> {
    let check_item_count = |count| check_limit("request item count", count, MAX_BATCH_ITEMS);
    match request {
        Request::GetHeads(items) => check_item_count(items.len()),
        Request::GetRows(query) => {
            ensure!(matches!(peer, Peer::Node(_)), Unauthorized, "only nodes may request rows");
            check_limit("requested row count", query.keys.len(), veract_packets::MAX_REQUESTED_ROWS)
        }
        Request::CountProcesses(items) => check_item_count(items.len()),
        Request::PollChannels(queries) => {
            let lane_count = registry.parameters().lane_count;
            ensure!(
                queries.is_sorted_by(|left, right| left.lane < right.lane)
                    && queries.iter().all(|query| query.lane.0 < lane_count),
                Malformed,
                "the lanes of the queries must be ascending and below {lane_count}"
            );
            let counts = queries.iter().map(|query| query.channels.len());
            check_limit("polled channel count", counts.clone().sum(), MAX_POLLED_CHANNELS)?;
            check_item_count(counts.max().unwrap_or(0))
        }
        Request::ReadEntries(items) => check_item_count(items.len()),
        Request::FindSlots(items) | Request::FindAssignments(items) => {
            check_item_count(items.len())
        }
        Request::GetObjects(items) => check_item_count(items.len()),
        Request::ListProcesses { count, .. } => check_item_count((*count).into()),
        Request::ReadFeed { shards, .. } => check_shards(registry, lane, shards),
        Request::PutObjects(_) | Request::PatchObjects(_) => {
            peer.require_role(registry, NodeRole::Compute).map(drop)
        }
        Request::AppendCursor(cursor) => {
            require_sender(peer, cursor.signer)?;
            ensure!(cursor.statement.lane == lane, Malformed, "cursor is not for lane {lane}");
            check_limit("cursor size in bytes", cursor.statement.data.len(), MAX_PROPOSAL_BYTES)?;
            cursor.verify(registry)
        }
        Request::SubmitRepairs(attested) => {
            require_sender(peer, attested.signer)?;
            ensure!(attested.premise.is_none(), Malformed, "a repair has a premise");
            verify_deliveries(registry, attested).map(drop)
        }
        Request::SubmitCheckpoint(checkpoint) => {
            require_sender(peer, checkpoint.signer)?;
            check_shards(registry, lane, &[checkpoint.statement.process.shard()])?;
            checkpoint.verify(registry)
        }
        Request::UploadModule(module) | Request::UploadSignedModule(module, _) => {
            check_limit("module size in bytes", module.len(), MAX_MODULE_BYTES)
        }
        Request::SubmitFraudProof(proof) => {
            check_limit("fraud proof size in bytes", proof.len(), MAX_BLOB_BYTES)
        }
        _ => Ok(()),
    }
}
