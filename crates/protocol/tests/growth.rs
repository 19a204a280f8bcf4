//! Lanes that the administrator adds, and the placement of a network that has grown.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use veract_protocol::{
    AdministratorCommand, EntryFlags, LaneAddition, LaneId, MembershipChange, NodeId, NodeRole,
    NodeStatus, Parameters, Registry, RegistryChange, Result, ShardId,
    testing::{build_descriptor, build_genesis, derive_key},
};

fn apply_command(registry: &Registry, change: MembershipChange) -> Result<Registry> {
    let (key, sequence) = (derive_key("administrator"), registry.command_count());
    let command = AdministratorCommand::sign(registry.history_id(), &key, sequence, change);
    registry.apply_record(&registry.build_record(RegistryChange::Membership(command)))
}

fn create_standard_registry() -> Registry {
    Registry::new(build_genesis(Parameters::default(), 4, 5, 5)).unwrap()
}

fn build_addition(lane_count: u16, shards_per_lane: u16) -> LaneAddition {
    LaneAddition { lane_count, shards_per_lane, committee_size: 3, committee_threshold: 2 }
}

fn add_lanes(registry: &Registry, addition: LaneAddition) -> Registry {
    let closed = apply_command(registry, MembershipChange::AddLanes(addition)).unwrap();
    apply_command(&closed, MembershipChange::OpenLanes).unwrap()
}

fn add_node(registry: &Registry, role: NodeRole) -> Registry {
    let descriptor = build_descriptor(role, registry.nodes().len());
    apply_command(registry, MembershipChange::Add(descriptor)).unwrap()
}

fn list_shards(registry: &Registry) -> impl Iterator<Item = ShardId> + use<> {
    (0..registry.parameters().shard_count).map(ShardId)
}

/// Requires that each active node of both roles has between half and twice the mean number of shards.
fn assert_balanced(registry: &Registry) {
    let mut loads = vec![0; registry.nodes().len()];
    for shard in list_shards(registry) {
        let nodes = registry.get_committee(shard).iter().copied().chain(registry.get_home(shard));
        nodes.for_each(|id| loads[usize::from(id.0)] += 1);
    }
    for role in [NodeRole::Scheduler, NodeRole::Compute] {
        let nodes = registry.nodes().iter().filter(|node| node.status == NodeStatus::Active);
        let nodes = nodes.filter(|node| node.role == role);
        let loads = Vec::from_iter(nodes.map(|node| loads[usize::from(node.id.0)]));
        let (total, count) = (loads.iter().sum::<usize>(), loads.len());
        let is_fair = |load: &usize| 2 * load * count >= total && load * count <= 2 * total;
        assert!(loads.iter().all(is_fair), "{role}: {loads:?}");
    }
}

fn assert_thresholds_remain(before: &Registry, after: &Registry) {
    for shard in list_shards(before) {
        let members = before.get_committee(shard).iter();
        let kept_count = members.filter(|id| after.get_committee(shard).contains(id)).count();
        assert!(kept_count >= before.get_threshold(shard), "shard {shard}");
    }
}

#[test]
fn added_shards_belong_to_added_lanes_and_earlier_ones_stay() {
    let genesis = add_node(&create_standard_registry(), NodeRole::Storage);
    let registry = add_lanes(&add_lanes(&genesis, build_addition(3, 2)), build_addition(1, 7));
    let parameters = registry.parameters();
    assert_eq!((parameters.lane_count, parameters.shard_count), (8, 33));
    assert!(list_shards(&genesis).all(|shard| genesis.get_lane(shard) == registry.get_lane(shard)));
    assert_eq!(Vec::from_iter(parameters.get_shards(LaneId(5))), [21, 24].map(ShardId));
    for shard in list_shards(&registry) {
        let mut lane_shards = parameters.get_shards(registry.get_lane(shard));
        assert_eq!(lane_shards.nth(parameters.get_shard_index(shard)), Some(shard));
        assert_eq!(registry.get_committee(shard).len(), 3);
        assert!(registry.get_home(shard).is_some());
    }
    for lane in [LaneId(8), LaneId::CUTS, LaneId::CONTROL] {
        assert_eq!(parameters.get_shards(lane).count(), 0);
    }
    assert_eq!(registry.get_replica_sets(LaneId(7)), registry.get_replica_sets(LaneId::CUTS));
    assert!(parameters.has_lanes_of(genesis.parameters()));
    assert!(!genesis.parameters().has_lanes_of(parameters));
}

#[test]
fn invalid_additions_are_refused() {
    let registry = create_standard_registry();
    let with_committee = |committee_size, committee_threshold| LaneAddition {
        committee_size,
        committee_threshold,
        ..build_addition(1, 1)
    };
    let cases = [
        (build_addition(0, 1), "positive multiple"),
        (build_addition(1, 0), "positive multiple"),
        (build_addition(1_021, 1), "lane count is 1025"),
        (build_addition(2, 32_758), "shard count is 65536"),
        (with_committee(1, 1), "below that of the genesis"),
        (with_committee(4, 2), "majority"),
        (with_committee(7, 4), "needs at least 7"),
        (with_committee(9, 5), "committee_size is 9"),
    ];
    for (addition, expected) in cases {
        let error = apply_command(&registry, MembershipChange::AddLanes(addition)).unwrap_err();
        assert!(error.to_string().contains(expected), "{addition:?}: {error}");
    }
    assert!(apply_command(&registry, MembershipChange::OpenLanes).is_err());
    let change = MembershipChange::AddLanes(with_committee(5, 3));
    let closed = apply_command(&registry, change.clone()).unwrap();
    assert!(apply_command(&closed, change).is_err());
    assert!(apply_command(&closed, MembershipChange::Remove(NodeId(4))).is_err());
}

#[test]
fn entries_get_the_count_at_once_and_spread_spawns_once_the_lanes_are_open() {
    let addition =
        LaneAddition { committee_size: 5, committee_threshold: 3, ..build_addition(1, 4) };
    let registry = add_lanes(&create_standard_registry(), addition);
    let get_counts = |shard, version| {
        let flags: EntryFlags = registry.get_entry_flags(ShardId(shard), version);
        (flags.shard_count().unwrap(), flags.spread_shard_count())
    };
    let expected = [(20, None), (24, None), (24, Some(24))];
    assert_eq!([0, 1, 2].map(|version| get_counts(0, version)), expected);
    assert_eq!(get_counts(20, 2), (24, None), "the children of a larger committee keep it");
}

#[test]
fn fourteen_nodes_grow_evenly_in_any_order() {
    // The counts of schedulers and units, and the lanes and shards per lane to add.
    for (counts, addition) in [([40, 50], (2, 30)), ([40, 50], (6, 10)), ([400, 500], (20, 39))] {
        // The fraction of the nodes that precede the lanes.
        for fraction in [0.0, 0.3, 1.0] {
            let mut random = StdRng::seed_from_u64(1);
            let mut roles = vec![NodeRole::Scheduler; counts[0] - 4];
            roles.extend(vec![NodeRole::Compute; counts[1] - 5]);
            roles.sort_by_cached_key(|_| random.random::<u64>());
            let (earlier, later) = roles.split_at((fraction * roles.len() as f64) as usize);
            let add_role = |registry: Registry, role: &NodeRole| add_node(&registry, *role);
            let before = earlier.iter().fold(create_standard_registry(), add_role);
            let mut registry = add_lanes(&before, build_addition(addition.0, addition.1));
            assert_thresholds_remain(&before, &registry);
            for role in later {
                let next = add_node(&registry, *role);
                assert_thresholds_remain(&registry, &next);
                registry = next;
            }
            assert_balanced(&registry);
            assert_eq!(registry.list_idle_nodes(), []);
        }
    }
}

#[test]
fn suspension_moves_only_the_suspended_units_shards() {
    let grow = |registry, _| add_node(&registry, NodeRole::Compute);
    let before = add_lanes(&(0..20).fold(create_standard_registry(), grow), build_addition(1, 2));
    let unit = before.get_committee(ShardId(0))[0];
    let change = RegistryChange::Liveness { suspended: vec![unit], resumed: Vec::new() };
    let after = before.apply_record(&before.build_record(change)).unwrap();
    for shard in list_shards(&before) {
        let is_unchanged = before.get_committee(shard) == after.get_committee(shard);
        assert_eq!(is_unchanged, !before.get_committee(shard).contains(&unit));
    }
}
