//! Placement in networks whose nodes have sites.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{
    testing::{build_descriptor, build_genesis, derive_key},
    *,
};

fn apply_command(registry: &Registry, change: MembershipChange) -> Result<Registry> {
    let (key, sequence) = (derive_key("administrator"), registry.command_count());
    let command = AdministratorCommand::sign(registry.network_id(), &key, sequence, change);
    registry.apply_record(&registry.build_record(RegistryChange::Membership(command)))
}

fn set_site(registry: &Registry, site: &str, nodes: Vec<NodeId>) -> Result<Registry> {
    let assignment = SiteAssignment { site: Some(site.to_owned()), nodes };
    apply_command(registry, MembershipChange::SetSites(vec![assignment]))
}

/// Returns a registry whose nodes take three sites in turn.
fn build_registry(parameters: Parameters, [schedulers, units, storage]: [usize; 3]) -> Registry {
    let registry = Registry::new(build_genesis(parameters, schedulers, units, storage)).unwrap();
    let assignments = (0..3).map(|site| SiteAssignment {
        site: Some(format!("site-{site}")),
        nodes: registry.nodes().iter().skip(site).step_by(3).map(|node| node.id).collect(),
    });
    apply_command(&registry, MembershipChange::SetSites(assignments.collect())).unwrap()
}

fn build_full_size(replication_factor: Option<u16>) -> Registry {
    let parameters =
        Parameters { lane_count: 20, shard_count: 800, replication_factor, ..Default::default() };
    build_registry(parameters, [400, 500, 100])
}

fn list_shards(registry: &Registry) -> impl Iterator<Item = ShardId> {
    (0..registry.parameters().shard_count).map(ShardId)
}

fn list_committees(registry: &Registry) -> Vec<Vec<NodeId>> {
    list_shards(registry).map(|shard| registry.get_committee(shard).to_vec()).collect()
}

fn count_values<T: Ord>(values: impl IntoIterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    values.into_iter().for_each(|value| *counts.entry(value).or_default() += 1);
    counts
}

fn count_lanes(registry: &Registry) -> Vec<usize> {
    let sites = registry.parameters().lanes().map(|lane| registry.get_lane_site(lane).unwrap());
    count_values(sites).into_values().collect()
}

fn count_local_members(registry: &Registry, shard: ShardId) -> usize {
    let site = registry.get_lane_site(registry.get_lane(shard));
    registry.get_committee(shard).iter().filter(|id| registry.get_site(**id) == site).count()
}

fn assert_locality(registry: &Registry, local_member_count: usize) {
    for shard in list_shards(registry) {
        let site = registry.get_lane_site(registry.get_lane(shard));
        assert_eq!(registry.get_site(registry.get_home(shard).unwrap()), site, "shard {shard}");
        assert_eq!(registry.get_committee(shard).len(), 3, "shard {shard}");
        assert_eq!(count_local_members(registry, shard), local_member_count, "shard {shard}");
    }
}

#[test]
fn fourteen_nodes_have_lanes_in_the_sites_with_a_threshold_of_units() {
    let registry = build_registry(Parameters::default(), [4, 5, 5]);
    assert_eq!(count_lanes(&registry), [2, 2]);
    assert_locality(&registry, 2);
    let loads = count_values(list_committees(&registry).concat());
    assert!(loads.len() == 5 && loads.values().all(|load| (11..=13).contains(load)), "{loads:?}");
}

#[test]
fn one_unit_per_site_still_keeps_schedulers_in_their_lanes_sites() {
    let registry = build_registry(Parameters::default(), [3, 3, 3]);
    assert_eq!(count_lanes(&registry), [2, 1, 1]);
    assert_locality(&registry, 1);
}

#[test]
fn thousand_nodes_have_local_and_even_work() {
    let registry = build_full_size(None);
    let mut lane_counts = count_lanes(&registry);
    lane_counts.sort_unstable();
    assert_eq!(lane_counts, [6, 7, 7]);
    assert_locality(&registry, 3);
    let committee_memberships = count_values(list_committees(&registry).concat());
    assert!(
        committee_memberships.len() == 500
            && committee_memberships.values().all(|count| (4..=6).contains(count))
    );
    let homes = count_values(list_shards(&registry).map(|shard| registry.get_home(shard)));
    assert!(homes.len() == 400 && homes.values().all(|count| *count <= 3));
}

#[test]
fn lanes_of_a_lost_site_move_whole_to_the_other_sites_and_back() {
    let registry = build_full_size(None);
    let lost_site = registry.get_lane_site(LaneId(0));
    let units = registry.nodes().iter().filter(|node| node.role == NodeRole::Compute);
    let lost_units: Vec<_> =
        units.map(|node| node.id).filter(|id| registry.get_site(*id) == lost_site).collect();
    let change = RegistryChange::Liveness { suspended: lost_units.clone(), resumed: vec![] };
    let degraded = registry.apply_record(&registry.build_record(change)).unwrap();
    assert!(count_lanes(&degraded).iter().all(|count| (9..=11).contains(count)));
    for shard in list_shards(&degraded) {
        assert_eq!(count_local_members(&degraded, shard), 3);
        let holders = degraded.get_object_holders(ProcessId::new(shard, Hash::ZERO));
        assert!(BTreeSet::from_iter(holders.iter().map(|id| degraded.get_site(*id))).len() > 1);
    }
    let mut ranking = degraded.rank_schedulers(ShardId(0)).into_iter();
    let substitute = ranking.find(|id| degraded.get_node_lanes(*id) != [LaneId(0)]).unwrap();
    assert_eq!(degraded.get_site(substitute), degraded.get_lane_site(LaneId(0)));
    let change = RegistryChange::Liveness { suspended: vec![], resumed: lost_units };
    let restored = degraded.apply_record(&degraded.build_record(change)).unwrap();
    assert_eq!(list_committees(&restored), list_committees(&registry));
}

#[test]
fn added_unit_takes_only_its_share_of_committee_memberships() {
    let registry = build_full_size(None);
    let descriptor = build_descriptor(NodeRole::Compute, 500);
    let change = MembershipChange::AddToSite { descriptor, site: "site-1".to_owned() };
    let next = apply_command(&registry, change).unwrap();
    assert_locality(&next, 3);
    let changed =
        list_shards(&next).filter(|s| next.get_committee(*s) != registry.get_committee(*s));
    assert!((4..=6).contains(&changed.count()));
}

#[test]
fn no_site_has_a_majority_of_a_lanes_replicas() {
    let registry = build_full_size(Some(5));
    let lanes = registry.parameters().lanes();
    let replica_sets: Vec<_> = lanes.map(|lane| registry.get_replicas(lane)).collect();
    for replicas in &replica_sets {
        let counts = count_values(replicas.iter().map(|id| registry.get_site(*id)));
        assert!(replicas.len() == 5 && counts.values().all(|count| *count <= 2), "{counts:?}");
    }
    assert!(count_values(replica_sets.concat()).values().all(|count| *count <= 2));
}

#[test]
fn every_lane_keeps_a_quorum_without_a_minority_site() {
    for (site_sizes, replication_factor) in [
        (&[3, 2][..], 3),
        (&[2, 3], 3),
        (&[3, 2], 2),
        (&[4, 3], 5),
        (&[60, 40], 5),
        (&[5, 2, 2], 4),
    ] {
        let parameters = Parameters {
            lane_count: 8,
            shard_count: 8,
            replication_factor: Some(replication_factor),
            ..Default::default()
        };
        let node_count = site_sizes.iter().sum();
        let genesis = Registry::new(build_genesis(parameters, 1, 3, node_count)).unwrap();
        let mut ids = genesis.get_replicas(LaneId::CONTROL).iter().copied();
        let assignments = Vec::from_iter(site_sizes.iter().enumerate().map(|(index, size)| {
            let nodes = ids.by_ref().take(*size).collect();
            SiteAssignment { site: Some(format!("site-{index}")), nodes }
        }));
        let registry =
            apply_command(&genesis, genesis.build_site_change(assignments.clone())).unwrap();
        for site in assignments.iter().filter(|site| 2 * site.nodes.len() < node_count) {
            for lane in registry.parameters().lanes() {
                let replicas = registry.get_replicas(lane);
                let remaining_count = replicas.iter().filter(|id| !site.nodes.contains(id)).count();
                assert!(
                    2 * remaining_count > replicas.len(),
                    "lane {lane} of sites {site_sizes:?} with factor {replication_factor}"
                );
            }
        }
    }
}

#[test]
fn small_site_does_not_take_the_work_of_a_large_network() {
    let genesis = Registry::new(build_genesis(Parameters::default(), 40, 50, 10)).unwrap();
    let registry = set_site(&genesis, "small", [0, 40, 41, 90].map(NodeId).into()).unwrap();
    assert_eq!(registry.get_lane_site(LaneId(0)), None);
    assert_eq!(list_committees(&registry), list_committees(&genesis));
}

#[test]
fn invalid_names_and_unknown_nodes_are_refused() {
    let registry = Registry::new(build_genesis(Parameters::default(), 4, 5, 5)).unwrap();
    for name in ["", "EU", "eu west", "\u{1b}[0m", &"a".repeat(65)] {
        assert!(matches!(set_site(&registry, name, vec![NodeId(0)]), Err(Error::Malformed(_))));
    }
    assert!(set_site(&registry, "eu", vec![NodeId(14)]).is_err());
}

fn set_validator_count(registry: &Registry, count: u16) -> Registry {
    apply_command(registry, MembershipChange::SetValidatorCount(count)).unwrap()
}

fn list_validators(registry: &Registry) -> Vec<Vec<NodeId>> {
    registry.parameters().lanes().map(|lane| registry.get_validators(lane).to_vec()).collect()
}

fn count_new_validators(before: &Registry, after: &Registry) -> usize {
    let lanes = list_validators(before).into_iter().zip(list_validators(after));
    lanes.map(|(old, new)| new.iter().filter(|id| !old.contains(id)).count()).sum()
}

fn change_liveness(registry: &Registry, suspended: &[NodeId], resumed: &[NodeId]) -> Registry {
    let change =
        RegistryChange::Liveness { suspended: suspended.to_vec(), resumed: resumed.to_vec() };
    registry.apply_record(&registry.build_record(change)).unwrap()
}

#[test]
fn validators_are_two_at_home_two_in_the_fallback_site_and_one_elsewhere() {
    let registry = set_validator_count(&build_full_size(None), 5);
    for lane in registry.parameters().lanes() {
        let counts =
            count_values(registry.get_validators(lane).iter().map(|id| registry.get_site(*id)));
        assert!(registry.list_lane_sites(lane).all(|site| counts[&Some(site)] == 2), "{counts:?}");
        assert_eq!((counts.len(), counts.values().sum()), (3, 5));
    }
    let loads = count_values(list_validators(&registry).concat());
    assert!(loads.len() >= 97 && loads.values().all(|load| *load <= 2), "{loads:?}");
    assert_eq!(registry.get_validators(LaneId::CONTROL).len(), 100);
}

#[test]
fn four_validators_or_standbys_are_outside_each_site() {
    let registry = build_full_size(None);
    for lane in registry.parameters().lanes() {
        let nodes = [registry.get_validators(lane), registry.get_standbys(lane)].concat();
        let counts = count_values(nodes.iter().map(|id| registry.get_site(*id)));
        assert_eq!(BTreeSet::from_iter(&nodes).len(), 7);
        assert!(counts.values().all(|count| (2..=3).contains(count)), "lane {lane}: {counts:?}");
    }
}

#[test]
fn only_node_of_a_site_is_not_a_standby_of_every_lane() {
    let parameters = Parameters { lane_count: 20, shard_count: 20, ..Parameters::default() };
    let registry = Registry::new(build_genesis(parameters, 4, 6, 40)).unwrap();
    let mut nodes = Vec::from_iter(registry.nodes().iter().map(|node| node.id));
    let remote = registry.get_replicas(LaneId::CONTROL)[0];
    nodes.retain(|id| *id != remote);
    let registry = set_site(&registry, "large", nodes).unwrap();
    let registry = set_site(&registry, "small", vec![remote]).unwrap();
    let lanes = registry.parameters().lanes();
    assert!(lanes.filter(|lane| registry.get_standbys(*lane).contains(&remote)).count() <= 2);
}

#[test]
fn every_replica_validates_in_a_small_tier_and_under_a_replication_factor() {
    let small = set_validator_count(&build_registry(Parameters::default(), [4, 5, 5]), 5);
    let sharded = build_full_size(Some(7));
    for registry in [&small, &sharded] {
        assert!(!registry.has_validator_subsets());
        assert_eq!(registry.get_validators(LaneId(1)), registry.get_replicas(LaneId(1)));
    }
    assert!(apply_command(&sharded, MembershipChange::SetValidatorCount(5)).is_err());
    assert!(apply_command(&small, MembershipChange::SetValidatorCount(2)).is_err());
    assert!(set_validator_count(&small, 3).has_validator_subsets());
}

#[test]
fn membership_change_moves_only_the_validators_that_it_must() {
    let parameters = Parameters { lane_count: 8, shard_count: 16, ..Parameters::default() };
    let without_sites = Registry::new(build_genesis(parameters, 8, 9, 11)).unwrap();
    for registry in [without_sites, build_registry(parameters, [9, 9, 12]), build_full_size(None)] {
        let registry = set_validator_count(&registry, 5);
        let loads = count_values(list_validators(&registry).concat());
        for (node, load) in loads.iter().take(12) {
            let next = apply_command(&registry, MembershipChange::Remove(*node)).unwrap();
            assert!(count_new_validators(&registry, &next) <= load + 1, "node {node}");
            assert!(list_validators(&next).iter().all(|ids| ids.len() == 5 && !ids.contains(node)));
        }
        let descriptor = build_descriptor(NodeRole::Storage, 1_000);
        let next = apply_command(&registry, MembershipChange::Add(descriptor)).unwrap();
        let new_node = next.nodes().last().unwrap().id;
        let new_load = list_validators(&next).iter().filter(|ids| ids.contains(&new_node)).count();
        assert_eq!(count_new_validators(&registry, &next), new_load);
        assert!(new_load <= *loads.values().max().unwrap() + 3, "{new_load}");
    }
}

#[test]
fn suspended_validators_get_lasting_substitutes_and_return() {
    let registry = set_validator_count(&build_full_size(None), 5);
    let (lane, original) = (LaneId(0), registry.get_validators(LaneId(0)).to_vec());
    let first = change_liveness(&registry, &original[..1], &[]);
    let substitute = *first.get_validators(lane).iter().find(|id| !original.contains(id)).unwrap();
    assert_eq!(registry.get_site(substitute), registry.get_site(original[0]));
    assert!(first.is_assigned_validator(lane, original[0]));
    let all = change_liveness(&first, &original[1..], &[]);
    let substitutes = all.get_validators(lane);
    assert!(substitutes.len() == 5 && substitutes.contains(&substitute));
    assert!(substitutes.iter().all(|id| !original.contains(id)));
    assert_eq!(all.get_replica_sets(lane), registry.get_replica_sets(lane));
    let process = ProcessId::new(ShardId(0), Hash::ZERO);
    assert_eq!(all.get_object_holders(process), registry.get_object_holders(process));
    let returned = change_liveness(&all, &[], &original);
    assert_eq!(list_validators(&returned), list_validators(&registry));
    assert!(!returned.is_assigned_validator(lane, substitute));
}

#[test]
fn tier_of_ten_has_five_validators_by_default() {
    for (storage_count, expected) in [(5, 5), (9, 9), (10, 5), (100, 5)] {
        let registry =
            Registry::new(build_genesis(Parameters::default(), 4, 5, storage_count)).unwrap();
        assert_eq!(registry.get_validators(LaneId(0)).len(), expected);
    }
}
