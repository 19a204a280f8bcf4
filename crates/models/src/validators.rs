//! A lane whose blocks only its validators check, with Byzantine validators among them.
//!
//! A block holds one message, and is admissible unless the lane has that message. The other storage
//! nodes check only signatures, so they are one step here. [`crate::cuts`] shows that the cuts form
//! one log, from which Raft cannot drop a cut that replicas refuse. Byzantine nodes sign everything
//! or nothing, lead without any check, and offer false admission states.

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// Name of the property that each certified block is admissible, and has a true header.
pub const CERTIFIED_BLOCKS_ARE_VALID: &str = "certified blocks are valid";
/// Name of the property that a generation's leader cannot work only after a fault.
pub const ROLLBACKS_NEED_FAULTS: &str = "each rollback follows a fault";
/// Name of the property that the cuts and the lane work again once faults end.
pub const LANE_RECOVERS: &str = "the lane recovers once faults end";

/// The signatures that a block or a snapshot needs.
const THRESHOLD: usize = 2;

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// One validator's signature counts for a cut.
    NoSecondSignature,
    /// A validator signs the leader's header without recomputing it.
    NoHeaderCheck,
    /// A header names the heights of its blocks, but not the lane's root before them.
    NoParentRoot,
    /// A validator checks a block against an admission state of another height.
    StaleState,
    /// The cut leader covers its own blocks before their second signature.
    CutLeaderTrustsItself,
    /// Replicas do not store the signatures of uncertified blocks, so only their signers have them.
    SignaturesNotStored,
    /// Replicas take the validators from the registry instead of the generation's first cut.
    ValidatorsFromRegistry,
    /// A validator loads a snapshot for which only one validator has signed.
    UnconfirmedSnapshot,
    /// Only validators keep snapshots.
    SnapshotsNotArchived,
    /// A failed validator is never replaced.
    NoSubstitutes,
    /// A lane gets a leader although fewer than two validators are ready.
    LeaderWithoutSecondValidator,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct ValidatorModel {
    /// At least 3.
    pub validator_count: usize,
    /// How many of the first validators are Byzantine. Safe up to 1.
    pub byzantine_count: usize,
    /// Length of the lane, at most 2.
    pub max_height: usize,
    /// Generations after the first.
    pub max_start_count: u8,
    /// Validators that lose their disk or stop for good.
    pub max_failure_count: u8,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

/// A block's message and header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Block {
    First,
    Second,
    /// Its header has a false block hash, byte hash or premise.
    FalseHeader,
}

const BLOCKS: [Block; 3] = [Block::First, Block::Second, Block::FalseHeader];

/// A lane up to some block, which stands for its root.
type Chain = Vec<Block>;

fn extend_chain(parent: &[Block], block: Block) -> Chain {
    [parent, &[block]].concat()
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct AdmissionState {
    chain: Chain,
    /// It stems from a false snapshot, which lacks [`Block::First`].
    is_false: bool,
}

impl AdmissionState {
    fn admits(&self, block: Block) -> bool {
        !self.chain.contains(&block) || self.is_false && block == Block::First
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    is_byzantine: bool,
    is_stopped: bool,
    /// The registry lists it as a validator.
    is_listed: bool,
    /// The generation's first cut names it as a validator.
    is_named: bool,
    is_leader: bool,
    admission: Option<AdmissionState>,
    /// The uncertified blocks that it has signed in this generation, if it is honest.
    signed: BTreeSet<Chain>,
}

impl Node {
    fn is_ready(&self) -> bool {
        self.is_byzantine || self.admission.is_some()
    }

    fn is_honest_and_ready(&self) -> bool {
        self.admission.is_some()
    }
}

/// One state of the lane and its validators.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted after each step, so that states that differ only in names are explored once.
    nodes: Vec<Node>,
    certified: Chain,
    /// The block that an honest cut leader's uncertified cut adds.
    cut_block: Option<Block>,
    start_count: u8,
    failure_count: u8,
    /// History variable: a validator has failed in this generation.
    has_recent_failure: bool,
}

impl State {
    fn count_nodes(&self, is_match: impl Fn(&Node) -> bool) -> usize {
        self.nodes.iter().filter(|node| is_match(node)).count()
    }

    fn find_leader(&self) -> Option<&Node> {
        self.nodes.iter().find(|node| node.is_leader)
    }

    /// Returns whether the leader and another validator satisfy `is_ready`.
    fn can_lane_work(&self, is_ready: fn(&Node) -> bool) -> bool {
        self.find_leader().is_some_and(is_ready)
            && self.count_nodes(|node| node.is_named && is_ready(node)) >= THRESHOLD
    }

    fn has_valid_blocks(&self) -> bool {
        let distinct: BTreeSet<_> = self.certified.iter().collect();
        distinct.len() == self.certified.len() && !distinct.contains(&Block::FalseHeader)
    }
}

/// One step of the model. Nodes are renamed after each step, so an index is valid for one step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Sign { node: usize, parent: Vec<Block>, block: Block },
    ProposeCut { block: Block },
    CertifyCut,
    CatchUp { node: usize },
    LoadSnapshot { node: usize, is_false: bool },
    Substitute { node: usize },
    Start { leader: Option<usize> },
    Fail { node: usize, is_stopped: bool },
}

impl ValidatorModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn has_signed(&self, node: &Node, chain: &Chain) -> bool {
        let is_at_height =
            |other: &Chain| other.len() == chain.len() && other.last() == chain.last();
        node.is_byzantine
            || node.signed.contains(chain)
            || self.has_mutation(Mutation::NoParentRoot) && node.signed.iter().any(is_at_height)
    }

    /// The check of every replica, for the block that follows the certified ones.
    fn counts_for_cut(&self, state: &State, block: Block) -> bool {
        let chain = extend_chain(&state.certified, block);
        let signer_count = state.count_nodes(|node| {
            let is_validator = if self.has_mutation(Mutation::ValidatorsFromRegistry) {
                node.is_listed
            } else {
                node.is_named
            };
            is_validator && self.has_signed(node, &chain)
        });
        signer_count >= if self.has_mutation(Mutation::NoSecondSignature) { 1 } else { THRESHOLD }
    }

    fn list_signatures(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let node = &state.nodes[index];
        let (Some(leader), Some(admission)) = (state.find_leader(), &node.admission) else {
            return;
        };
        let mut parents = BTreeSet::from([&admission.chain]);
        if self.has_mutation(Mutation::StaleState) {
            parents.insert(&state.certified);
        }
        for parent in parents.into_iter().filter(|parent| parent.len() < self.max_height) {
            for block in BLOCKS.into_iter().filter(|block| admission.admits(*block)) {
                let is_header_accepted = block != Block::FalseHeader
                    || !node.is_leader && self.has_mutation(Mutation::NoHeaderCheck);
                let is_offered =
                    node.is_leader || self.has_signed(leader, &extend_chain(parent, block));
                if node.is_named && is_header_accepted && is_offered {
                    actions.push(Action::Sign { node: index, parent: parent.clone(), block });
                }
            }
        }
    }

    fn can_load_snapshot(&self, state: &State, is_false: bool) -> bool {
        if !is_false {
            return !self.has_mutation(Mutation::SnapshotsNotArchived)
                || state.count_nodes(Node::is_honest_and_ready) > 0;
        }
        let signer_count = state.count_nodes(|node| {
            node.is_byzantine || node.admission.as_ref().is_some_and(|state| state.is_false)
        });
        signer_count >= if self.has_mutation(Mutation::UnconfirmedSnapshot) { 1 } else { THRESHOLD }
    }

    /// Lists the steps that end a disturbance, except the start of a generation.
    fn list_recovery_steps(&self, state: &State, actions: &mut Vec<Action>) {
        if state.cut_block.is_some_and(|block| self.counts_for_cut(state, block)) {
            actions.push(Action::CertifyCut);
        }
        for (node, value) in state.nodes.iter().enumerate() {
            if value.is_stopped {
                if value.is_listed && !self.has_mutation(Mutation::NoSubstitutes) {
                    actions.push(Action::Substitute { node });
                }
            } else if let Some(admission) = &value.admission {
                if !admission.chain.starts_with(&state.certified) {
                    actions.push(Action::CatchUp { node });
                }
            } else if !value.is_byzantine {
                let loadable = [false, true].into_iter();
                actions.extend(
                    loadable
                        .filter(|is_false| self.can_load_snapshot(state, *is_false))
                        .map(|is_false| Action::LoadSnapshot { node, is_false }),
                );
            }
        }
    }

    fn start_generation(&self, state: &mut State, leader: Option<usize>) -> Option<()> {
        let ready_count = state.count_nodes(|node| node.is_listed && node.is_ready());
        let can_lead =
            ready_count >= THRESHOLD || self.has_mutation(Mutation::LeaderWithoutSecondValidator);
        // A generation's first cut follows the last cut, certified or not.
        (state.cut_block.is_none() && (leader.is_none() || can_lead)).then_some(())?;
        state.nodes.iter_mut().enumerate().for_each(|(index, node)| {
            (node.is_named, node.is_leader) = (node.is_listed, Some(index) == leader);
            node.signed.clear();
            if let Some(admission) = &mut node.admission {
                admission.chain.truncate(state.certified.len());
            }
        });
        state.nodes.retain(|node| node.is_listed);
        state.start_count += 1;
        state.has_recent_failure = false;
        Some(())
    }

    /// Runs one fair schedule without faults, in which Byzantine nodes answer but sign nothing new.
    fn can_recover(&self, state: &State) -> bool {
        let (mut state, mut actions) = (state.clone(), Vec::new());
        loop {
            actions.clear();
            self.list_recovery_steps(&state, &mut actions);
            match actions.first().and_then(|action| self.next_state(&state, action.clone())) {
                Some(next) => state = next,
                None => break,
            }
        }
        let leader = state.nodes.iter().position(Node::is_honest_and_ready);
        self.start_generation(&mut state, leader).is_some()
            && state.can_lane_work(Node::is_honest_and_ready)
    }
}

impl Model for ValidatorModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let build_node = |index| {
            let is_byzantine = index < self.byzantine_count;
            let admission = AdmissionState { chain: Chain::new(), is_false: false };
            let admission = (!is_byzantine).then_some(admission);
            Node { is_byzantine, is_listed: true, is_named: true, admission, ..Node::default() }
        };
        let build_state = |leader: usize| {
            let mut nodes: Vec<_> = (0..self.validator_count).map(build_node).collect();
            nodes[leader].is_leader = true;
            nodes.sort_unstable();
            State { nodes, ..State::default() }
        };
        vec![build_state(0), build_state(self.validator_count - 1)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_recovery_steps(state, actions);
        let can_start = state.start_count < self.max_start_count;
        if can_start {
            actions.push(Action::Start { leader: None });
        }
        for (node, value) in state.nodes.iter().enumerate() {
            self.list_signatures(state, node, actions);
            if can_start && value.is_listed && value.is_ready() {
                actions.push(Action::Start { leader: Some(node) });
            }
            if state.failure_count < self.max_failure_count && !value.is_stopped {
                actions.extend([false, true].map(|is_stopped| Action::Fail { node, is_stopped }));
            }
        }
        if state.cut_block.is_none() && state.certified.len() < self.max_height {
            let is_own = |block| {
                let chain = extend_chain(&state.certified, block);
                self.has_mutation(Mutation::CutLeaderTrustsItself)
                    && state.find_leader().is_some_and(|leader| leader.signed.contains(&chain))
            };
            let covered = BLOCKS
                .into_iter()
                .filter(|block| self.counts_for_cut(state, *block) || is_own(*block));
            actions.extend(covered.map(|block| Action::ProposeCut { block }));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Sign { node, parent, block } => {
                let (node, chain) = (&mut state.nodes[node], extend_chain(&parent, block));
                node.admission.as_mut()?.chain = chain.clone();
                if chain.len() > state.certified.len() {
                    node.signed.insert(chain);
                }
            }
            Action::ProposeCut { block } => state.cut_block = Some(block),
            Action::CertifyCut => {
                state.certified.push(state.cut_block.take()?);
                for node in &mut state.nodes {
                    node.signed.retain(|chain| chain.len() > state.certified.len());
                }
            }
            Action::CatchUp { node } => {
                state.nodes[node].admission.as_mut()?.chain = state.certified.clone()
            }
            Action::LoadSnapshot { node, is_false } => {
                let chain = state.certified.clone();
                state.nodes[node].admission = Some(AdmissionState { chain, is_false });
            }
            Action::Substitute { node } => {
                state.nodes[node].is_listed = false;
                state.nodes.push(Node { is_listed: true, ..Node::default() });
            }
            Action::Start { leader } => self.start_generation(&mut state, leader)?,
            Action::Fail { node, is_stopped } => {
                let node = &mut state.nodes[node];
                (!node.is_byzantine).then_some(())?;
                // A restarted process does not resume its leadership.
                (node.admission, node.is_stopped, node.is_leader) = (None, is_stopped, false);
                if self.has_mutation(Mutation::SignaturesNotStored) {
                    node.signed.clear();
                }
                state.failure_count += 1;
                state.has_recent_failure = true;
            }
        }
        state.nodes.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CERTIFIED_BLOCKS_ARE_VALID, |_, state: &State| {
                state.has_valid_blocks()
            }),
            Property::always(ROLLBACKS_NEED_FAULTS, |_, state: &State| {
                state.find_leader().is_none()
                    || state.has_recent_failure
                    || state.can_lane_work(Node::is_ready)
            }),
            Property::always(LANE_RECOVERS, |model: &Self, state: &State| model.can_recover(state)),
            Property::sometimes(
                "the lane is full after all faults",
                |model: &Self, state: &State| {
                    state.certified.len() == model.max_height
                        && state.failure_count == model.max_failure_count
                        && state.start_count == model.max_start_count
                },
            ),
        ]
    }
}
