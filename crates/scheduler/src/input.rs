//! The checks on incoming packets that need no scheduler state.

use veract_packets::Packet;
use veract_protocol::{
    Attested, CascadeId, Error, ExecutionResult, Message, MessageId, NodeId, NodeRole, Registry,
    Result,
    admission::verify_client_messages,
    ensure,
    limits::{MAX_BATCH_ITEMS, check_limit},
};
use veract_state_machine::{Address, Peer};

use crate::{delivery_pool::Deliveries, window::Report};

/// Results with all that the machine reads of them. Under a hot process its thread would otherwise
/// wait for the memory of each, which another thread has decoded.
pub struct SummarizedResults {
    pub attested: Attested<ExecutionResult>,
    /// One of each for every result.
    pub cascades: Vec<CascadeId>,
    pub reports: Vec<Report>,
}

impl SummarizedResults {
    /// `sender` is the node on whose word the window counts the results.
    fn new(sender: NodeId, attested: Attested<ExecutionResult>) -> Self {
        let results = attested.batch.values();
        let (cascades, reports) =
            results.map(|result| (result.cascade, Report::new(sender, result))).unzip();
        Self { attested, cascades, reports }
    }
}

/// A packet whose sender's role is verified, and so are its signatures, unless a variant says otherwise.
pub enum Input {
    Submit {
        messages: Vec<(MessageId, Result<Message, Error>)>,
        watch: bool,
    },
    Watch(Vec<CascadeId>),
    Unwatch(Vec<CascadeId>),
    /// Relayed unverified: the clients verify results.
    Results(SummarizedResults),
    /// From another scheduler, to which the units have sent them.
    ForwardedResults(Vec<SummarizedResults>),
    /// The pool verifies the signature if a proposal needs it.
    Deliver(Deliveries),
    /// From a compute unit.
    Ping,
    /// Any packet from a storage node.
    Storage(NodeId, Packet),
}

impl Input {
    pub(crate) fn from_packet(registry: &Registry, from: Address, packet: Packet) -> Result<Self> {
        let require_signer = |signer: NodeId| -> Result<()> {
            let sender = from.peer.require_role(registry, NodeRole::Compute)?;
            ensure!(
                sender == signer,
                Unauthorized,
                "node {sender} sent an attestation of node {signer}"
            );
            Ok(())
        };
        Ok(match packet {
            Packet::Submit { messages, watch } => {
                // A node's messages have priority, which is only for the lane leader's escalations.
                if matches!(from.peer, Peer::Node(_)) {
                    from.peer.require_role(registry, NodeRole::Storage)?;
                }
                Self::Submit { messages: verify_client_messages(registry, messages)?, watch }
            }
            Packet::Watch(cascades) => Self::Watch(check_cascades(cascades)?),
            Packet::Unwatch(cascades) => Self::Unwatch(check_cascades(cascades)?),
            Packet::Results(results) => {
                require_signer(results.signer)?;
                Self::Results(SummarizedResults::new(results.signer, results))
            }
            Packet::ForwardedResults(batches) => {
                let forwarder = from.peer.require_role(registry, NodeRole::Scheduler)?;
                let summarize = |results| SummarizedResults::new(forwarder, results);
                Self::ForwardedResults(batches.into_iter().map(summarize).collect())
            }
            Packet::Deliver(deliveries) => {
                let is_escalated = from.peer.require_role(registry, NodeRole::Compute).is_err();
                if is_escalated {
                    from.peer.require_role(registry, NodeRole::Storage)?;
                } else {
                    require_signer(deliveries.signer)?;
                }
                Self::Deliver(Deliveries::new(registry, deliveries, is_escalated)?)
            }
            Packet::Repair { messages, are_corrections, is_escalated } => {
                from.peer.require_role(registry, NodeRole::Storage)?;
                Self::Deliver(Deliveries::from_repair(
                    registry,
                    messages,
                    are_corrections,
                    is_escalated,
                )?)
            }
            Packet::Ping if from.peer.require_role(registry, NodeRole::Compute).is_ok() => {
                Self::Ping
            }
            packet => Self::Storage(from.peer.require_role(registry, NodeRole::Storage)?, packet),
        })
    }
}

fn check_cascades(cascades: Vec<CascadeId>) -> Result<Vec<CascadeId>> {
    check_limit("cascade count", cascades.len(), MAX_BATCH_ITEMS).map(|()| cascades)
}
