//! Speculation between two lanes, with a dishonest scheduler and one dishonest compute unit.
//!
//! Each block sends one message, which a block of either lane may deliver. [`crate::cuts`] shows that
//! storage acts as one log of cuts, so a cut is certified at once here, and a Start truncates every
//! lane to it. Attestations stay in the network for ever. Admission is [`check_premises`], and cuts
//! come from [`extend_closed_heights`].

use std::{collections::BTreeSet, sync::LazyLock};

use stateright::{Model, Property};
use veract_protocol::{
    Attested, BlockGraph, BlockId, Entry, GenerationNumber, Hash, HashedEntry, Height, LaneId,
    Message, NodeId, Premise, ProcessId, Proposal, ProposalHeader, Signature, Timer,
    admission::check_premises, extend_closed_heights, merkle::Pruned,
};

/// Name of the property that the source of each certified delivery is certified.
pub const DELIVERIES_HAVE_SOURCES: &str = "certified deliveries have certified sources";
/// Name of the property that a cut can cover every admitted block, unless its premise expires.
pub const ADMITTED_BLOCKS_CLOSE: &str = "a cut can cover every admitted block";
/// Name of the property that a sender drops no message that a rollback can leave undelivered.
pub const CONFIRMED_MESSAGES_ARE_DELIVERED: &str = "confirmed messages are delivered";
/// Name of the property that a block lacks a cut only if a cut of its generation drops hashes.
pub const ROLLBACKS_DO_NOT_REPEAT: &str = "an expired premise causes one rollback";
/// Name of the property that each replica finds an honest leader's cut closed.
pub const REPLICAS_ACCEPT_CUTS: &str = "replicas accept every cut";

const LANE_COUNT: usize = 2;

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// Each attestation of an entry is checked alone.
    NoEqualPremises,
    /// A premise of an earlier generation is admitted like one of the current generation.
    NoPremiseGeneration,
    /// A cut takes the reported heights, closed or not.
    NoClosure,
    /// Units also execute a block from a node that does not lead its lane.
    NoSenderCheck,
    /// Units keep the effects of void blocks, and attest them with the premise of a later block.
    NoUnitUndo,
    /// A block can take another delivery after units have executed it.
    OpenBlocks,
    /// A tentative block confirms its deliveries.
    TentativeConfirmation,
    /// A premise whose block hash is no longer kept counts as true.
    ExpiredPremiseHolds,
    /// A lane leader admits a true premise whose block hash the replicas no longer keep.
    ExpiredPremiseIsAdmitted,
    /// Each node keeps the hashes below its own heads, instead of those of the previous cut.
    HashesFollowOwnHeads,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct PremiseModel {
    /// Blocks of all lanes and generations.
    pub max_block_count: usize,
    /// Generations after the first.
    pub max_start_count: u8,
    /// The block hashes that nodes keep up to each head of the last cut. `None` stands for all.
    pub kept_hash_count: Option<u8>,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

/// Identifies a block, which may not exist, and the message that it sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockName {
    lane: u8,
    height: u8,
    generation: u8,
    is_forged: bool,
}

impl BlockName {
    fn to_premise(self) -> Premise {
        let mut hash = Hash::ZERO;
        hash.0[..2].copy_from_slice(&[self.generation, self.is_forged.into()]);
        let block = BlockId { lane: LaneId(self.lane.into()), height: self.height.into(), hash };
        Premise { block, generation: GenerationNumber(self.generation.into()) }
    }
}

/// The message of `source`, with the premises of a threshold of two attestations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Delivery {
    source: BlockName,
    premises: [Option<BlockName>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Block {
    name: BlockName,
    /// `None` stands for a client's message.
    delivery: Option<Delivery>,
}

/// One state of the lanes and of the senders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    lanes: [Vec<Block>; LANE_COUNT],
    cut: [Height; LANE_COUNT],
    start_count: u8,
    void_blocks: BTreeSet<BlockName>,
    /// The sources of the messages that their senders have dropped.
    confirmed: BTreeSet<BlockName>,
    /// History variable: premises have expired in this generation.
    has_dropped_hashes: bool,
    /// History variable: a replica cannot check a cut.
    has_refused_cut: bool,
}

/// The premises that a node cannot check, because it no longer has their block hashes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Expiry {
    max_heights: [Height; LANE_COUNT],
    /// What the node assumes about such a premise.
    is_true: bool,
}

impl Expiry {
    fn contains(&self, id: &BlockId) -> bool {
        id.height <= self.max_heights[usize::from(id.lane.0)]
    }

    fn has_block(&self, state: &State, id: &BlockId) -> bool {
        if self.contains(id) { self.is_true } else { state.has_block(id) }
    }
}

/// The lanes of a [`State`] with the premises of each block.
struct Graph<'a>(&'a State, [Vec<Vec<BlockId>>; LANE_COUNT], Expiry);

impl BlockGraph for Graph<'_> {
    fn get_premises(&self, lane: LaneId, height: Height) -> Option<&[BlockId]> {
        self.1[usize::from(lane.0)].get(height as usize - 1).map(Vec::as_slice)
    }

    fn has_block(&self, id: &BlockId) -> bool {
        self.2.has_block(self.0, id)
    }
}

impl State {
    fn get_generation(&self) -> u8 {
        self.start_count + 1
    }

    fn list_blocks(&self) -> impl Iterator<Item = &Block> {
        self.lanes.iter().flatten()
    }

    fn has_block(&self, id: &BlockId) -> bool {
        self.list_blocks().any(|block| block.name.to_premise().block == *id)
    }

    fn is_certified(&self, name: BlockName) -> bool {
        Height::from(name.height) <= self.cut[usize::from(name.lane)]
            && self.has_block(&name.to_premise().block)
    }

    fn find_delivery(&self, source: BlockName) -> Option<&Block> {
        self.list_blocks()
            .find(|block| block.delivery.is_some_and(|delivery| delivery.source == source))
    }

    fn get_next_name(&self, lane: usize) -> BlockName {
        let height = self.lanes[lane].len() as u8 + 1;
        BlockName { lane: lane as u8, height, generation: self.get_generation(), is_forged: false }
    }

    fn list_heights(&self) -> [Height; LANE_COUNT] {
        self.lanes.each_ref().map(|blocks| blocks.len() as Height)
    }

    fn compute_closed_heights(
        &self,
        limits: [Height; LANE_COUNT],
        expiry: Expiry,
    ) -> [Height; LANE_COUNT] {
        let list_premises = |block: &Block| {
            let names = block.delivery.iter().flat_map(|delivery| delivery.premises).flatten();
            names.map(|name| name.to_premise().block).collect()
        };
        let premises =
            self.lanes.each_ref().map(|blocks| blocks.iter().map(list_premises).collect());
        let mut heights = self.cut;
        extend_closed_heights(&Graph(self, premises, expiry), &mut heights, &limits);
        heights
    }

    fn are_all_blocks_closed(&self, expiry: Expiry) -> bool {
        self.compute_closed_heights(self.list_heights(), expiry) == self.list_heights()
    }
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    BuildBlock { lane: usize, delivery: Option<Delivery> },
    ExtendBlock { lane: usize, delivery: Delivery },
    Cut { limits: [Height; LANE_COUNT] },
    Start,
    Confirm { source: BlockName },
}

/// Returns a proposal of one entry, with an attestation for each of `premises`.
fn build_proposal(premises: &[Option<BlockName>]) -> Proposal {
    static ENTRY: LazyLock<HashedEntry> = LazyLock::new(|| {
        let message =
            Message::Timer(Timer { process: ProcessId([0; 24]), source_slot: 1, wake_time: 0 });
        HashedEntry::new(Entry {
            previous: Hash::ZERO,
            slot: 2,
            timestamp: 0,
            flags: Default::default(),
            message,
        })
    });
    let signature = Signature([0; 64]);
    let build_attestation = |(signer, premise): (u16, &Option<BlockName>)| Attested {
        signer: NodeId(signer),
        signature,
        origins: None,
        premise: premise.map(BlockName::to_premise),
        batch: Pruned::from_values(vec![0]),
    };
    Proposal {
        header: ProposalHeader {
            scheduler: NodeId(0),
            grant: Hash::ZERO,
            sequence: 0,
            registry_version: 0,
            previous: None,
        },
        signature,
        entries: vec![ENTRY.clone()],
        evidence: (0..).zip(premises).map(build_attestation).collect(),
    }
}

impl PremiseModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Returns the expired premises of a node whose lanes end at `heads`.
    fn get_expiry(&self, state: &State, heads: [Height; LANE_COUNT]) -> Expiry {
        let heads =
            if self.has_mutation(Mutation::HashesFollowOwnHeads) { heads } else { state.cut };
        let kept_count = self.kept_hash_count.map_or(Height::MAX, Height::from);
        Expiry {
            max_heights: heads.map(|height| height.saturating_sub(kept_count)),
            is_true: self.has_mutation(Mutation::ExpiredPremiseHolds),
        }
    }

    /// The cut leader holds the blocks up to `limits`, and another replica holds all.
    fn certify_cut(&self, state: &mut State, limits: [Height; LANE_COUNT]) {
        let cut = state.compute_closed_heights(limits, self.get_expiry(state, limits));
        let expiry = self.get_expiry(state, state.list_heights());
        state.has_refused_cut |= state.compute_closed_heights(cut, expiry) != cut;
        state.cut = cut;
        state.has_dropped_hashes |= self.get_expiry(state, state.list_heights()) != expiry;
    }

    fn is_admissible(&self, state: &State, premises: &[Option<BlockName>]) -> bool {
        if self.has_mutation(Mutation::NoEqualPremises) && premises.len() > 1 {
            return premises.chunks(1).all(|premise| self.is_admissible(state, premise));
        }
        let expiry = if self.has_mutation(Mutation::ExpiredPremiseIsAdmitted) {
            Expiry::default()
        } else {
            self.get_expiry(state, state.list_heights())
        };
        if premises.iter().flatten().any(|name| expiry.contains(&name.to_premise().block))
            && !expiry.is_true
        {
            return false;
        }
        let has_block = |id: &BlockId| {
            expiry.has_block(state, id) || self.has_mutation(Mutation::NoPremiseGeneration)
        };
        check_premises(
            &build_proposal(premises),
            Some(GenerationNumber(state.get_generation().into())),
            has_block,
        )
        .is_ok()
    }

    /// Returns each source and premise that an honest unit has attested.
    fn list_honest_attestations(&self, state: &State) -> Vec<(BlockName, Option<BlockName>)> {
        let live = || state.list_blocks().map(|block| block.name);
        let mut attestations: Vec<_> = live()
            .chain(state.void_blocks.iter().copied())
            .map(|name| (name, Some(name)))
            .collect();
        attestations
            .extend(live().filter(|name| state.is_certified(*name)).map(|name| (name, None)));
        if self.has_mutation(Mutation::NoSenderCheck) {
            let forged = BlockName { is_forged: true, ..state.get_next_name(0) };
            attestations.push((forged, Some(forged)));
        }
        if self.has_mutation(Mutation::NoUnitUndo) {
            for void in &state.void_blocks {
                let later = live()
                    .filter(|name| name.lane == void.lane && name.generation > void.generation);
                attestations.extend(later.map(|name| (*void, Some(name))));
            }
        }
        attestations
    }

    /// Pairs each honest attestation with every premise that a dishonest unit can name.
    fn list_admissible_deliveries(&self, state: &State) -> Vec<Delivery> {
        let honest = self.list_honest_attestations(state);
        let mut premises: BTreeSet<_> = honest.iter().map(|(_, premise)| *premise).collect();
        premises.insert(None);
        premises.extend((0..LANE_COUNT).map(|lane| Some(state.get_next_name(lane))));
        let undelivered =
            honest.iter().filter(|(source, _)| state.find_delivery(*source).is_none());
        undelivered
            .flat_map(|&(source, premise)| {
                premises.iter().map(move |other| Delivery { source, premises: [premise, *other] })
            })
            .filter(|delivery| self.is_admissible(state, &delivery.premises))
            .collect()
    }
}

impl Model for PremiseModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let can_build =
            state.list_blocks().count() + state.void_blocks.len() < self.max_block_count;
        let deliveries =
            if can_build { self.list_admissible_deliveries(state) } else { Vec::new() };
        for lane in (0..LANE_COUNT).filter(|_| can_build) {
            let contents = deliveries.iter().copied().map(Some).chain([None]);
            actions.extend(contents.map(|delivery| Action::BuildBlock { lane, delivery }));
            let is_open =
                |block: &Block| block.delivery.is_none() && !state.is_certified(block.name);
            if self.has_mutation(Mutation::OpenBlocks)
                && state.lanes[lane].last().is_some_and(is_open)
            {
                let foreign =
                    deliveries.iter().filter(|delivery| usize::from(delivery.source.lane) != lane);
                actions.extend(foreign.map(|&delivery| Action::ExtendBlock { lane, delivery }));
            }
        }
        let heights = state.list_heights();
        for first in state.cut[0]..=heights[0] {
            actions.extend(
                (state.cut[1]..=heights[1]).map(|second| Action::Cut { limits: [first, second] }),
            );
        }
        if state.start_count < self.max_start_count {
            actions.push(Action::Start);
        }
        let confirming = state.list_blocks().filter(|block| {
            state.is_certified(block.name) || self.has_mutation(Mutation::TentativeConfirmation)
        });
        actions.extend(
            confirming.filter_map(|block| Some(Action::Confirm { source: block.delivery?.source })),
        );
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::BuildBlock { lane, delivery } => {
                state.lanes[lane].push(Block { name: previous.get_next_name(lane), delivery })
            }
            Action::ExtendBlock { lane, delivery } => {
                state.lanes[lane].last_mut()?.delivery = Some(delivery)
            }
            Action::Cut { limits } if self.has_mutation(Mutation::NoClosure) => state.cut = limits,
            Action::Cut { limits } => self.certify_cut(&mut state, limits),
            Action::Start => {
                state.start_count += 1;
                state.has_dropped_hashes = false;
                for (blocks, height) in state.lanes.iter_mut().zip(state.cut) {
                    state
                        .void_blocks
                        .extend(blocks.drain(height as usize..).map(|block| block.name));
                }
            }
            Action::Confirm { source } => _ = state.confirmed.insert(source),
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(DELIVERIES_HAVE_SOURCES, |_, state: &State| {
                let certified = state.list_blocks().filter(|block| state.is_certified(block.name));
                certified
                    .filter_map(|block| block.delivery)
                    .all(|delivery| state.is_certified(delivery.source))
            }),
            Property::always(ADMITTED_BLOCKS_CLOSE, |_, state: &State| {
                state.are_all_blocks_closed(Expiry::default())
            }),
            Property::always(CONFIRMED_MESSAGES_ARE_DELIVERED, |_, state: &State| {
                state.confirmed.iter().all(|source| {
                    state.void_blocks.contains(source) || state.find_delivery(*source).is_some()
                })
            }),
            Property::sometimes("a premise outlives its generation", |_, state: &State| {
                state.list_blocks().any(|block| {
                    let premise = block.delivery.and_then(|delivery| delivery.premises[0]);
                    premise.is_some_and(|premise| premise.generation < block.name.generation)
                })
            }),
            Property::sometimes("three hops run ahead of the cut", |_, state: &State| {
                state.cut == [0; LANE_COUNT]
                    && state.list_blocks().filter(|block| block.delivery.is_some()).count() >= 3
            }),
        ];
        if self.kept_hash_count.is_some() {
            fn can_cut_all(model: &PremiseModel, state: &State) -> bool {
                state.are_all_blocks_closed(model.get_expiry(state, state.list_heights()))
            }
            properties.extend([
                Property::always(ROLLBACKS_DO_NOT_REPEAT, |model: &Self, state: &State| {
                    state.has_dropped_hashes || can_cut_all(model, state)
                }),
                Property::always(REPLICAS_ACCEPT_CUTS, |_, state: &State| !state.has_refused_cut),
                // So the rollback that follows must blame no unit.
                Property::sometimes("a true premise expires", |model: &Self, state: &State| {
                    !can_cut_all(model, state)
                }),
            ]);
        }
        properties
    }
}
