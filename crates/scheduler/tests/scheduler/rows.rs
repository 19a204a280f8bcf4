//! A scheduler that frees its rows, and loads them again.

use veract_packets::RowQuery;
use veract_protocol::admission::{HeadRow, Row, RowFilter, RowKey};

use super::*;

const NO_ROWS: CacheLimits = CacheLimits { max_idle_time: 0, ..CacheLimits::ONE_ROW };

impl Harness {
    /// The grant's parts have only a filter with the process's head. Returns the answer that has loaded it.
    fn with_stored_head() -> (Self, (u64, Row)) {
        let (mut harness, grant) = Self::request_grant_with(NO_ROWS);
        let filter = RowFilter::from_keys(&[RowKey::Head(harness.process)]);
        let filters = ShardSnapshot::Filters(vec![filter.into()]);
        let ShardSnapshot::Heads(heads) =
            std::mem::replace(&mut harness.snapshot_parts[0], filters)
        else {
            panic!("the first part has the heads")
        };
        // This message arrives before the filter does.
        let submission = harness.build_submission(1);
        harness.run_round([(Peer::Client(0), submission)]);
        harness.send_grant(&grant, Term(1), &[(1, 1)]);
        let row =
            Row::Head(heads[0].0, HeadRow { head: heads[0].1, controllers: Vec::new() }.into());
        let (id, _) = find_query(&harness.send_grant(&grant, Term(1), &[(0, 0)])).unwrap();
        let packets = harness.send_rows(id, vec![Some(row.clone())]);
        assert_eq!(find_proposal(&packets).unwrap().entries[0].slot, 2);
        (harness, (id, row))
    }

    fn send_rows(&mut self, id: u64, rows: Vec<Option<Row>>) -> Vec<Packet> {
        let response = Box::new(Ok(Response::Rows(rows)));
        self.run_round([(self.leader, Packet::Response { id, response })])
    }

    /// Certifies the proposals up to `sequence`, if it is given, and lets one sweep run.
    fn run_sweep(&mut self, receipt: Option<(Hash, u64)>) {
        let receipt =
            receipt.map(|(grant, sequence)| Packet::Receipt { grant, sequence, proof: None });
        self.now += SCHEDULER_HEARTBEAT_INTERVAL;
        self.run_round(std::iter::repeat(self.leader).zip(receipt));
    }

    fn submit_message(&mut self) -> Vec<Packet> {
        self.now += 2 * MILLISECOND;
        let submission = self.build_submission(1);
        self.run_round([(Peer::Client(0), submission)])
    }
}

fn find_query(packets: &[Packet]) -> Option<(u64, RowQuery)> {
    packets.iter().find_map(|packet| match packet {
        Packet::Request { id, request } => match &**request {
            Request::GetRows(query) => Some((*id, query.clone())),
            _ => None,
        },
        _ => None,
    })
}

#[test]
fn row_is_freed_only_after_its_receipt_and_an_earlier_answer_does_not_load_it() {
    let (mut harness, (old_id, old_row)) = Harness::with_stored_head();
    harness.run_sweep(None);
    let proposal = find_proposal(&harness.submit_message()).expect("the head is in memory").clone();
    assert_eq!(proposal.entries[0].slot, 3);
    harness.run_sweep(Some((proposal.header.grant, 1)));

    let packets = harness.submit_message();
    let (id, query) = find_query(&packets).expect("the head is not in memory");
    assert_eq!((query.grant, query.certified_count), (proposal.header.grant, 2));
    assert!(find_proposal(&packets).is_none());
    assert!(find_proposal(&harness.send_rows(old_id, vec![Some(old_row.clone())])).is_none());
    let Row::Head(process, mut row) = old_row else { unreachable!() };
    (row.head.slot, row.head.log_hash) = (3, proposal.entries[0].log_hash());
    let packets = harness.send_rows(id, vec![Some(Row::Head(process, row))]);
    assert_eq!(find_proposal(&packets).unwrap().entries[0].slot, 4);
}

#[test]
fn repeated_delivery_waits_for_its_freed_channel_and_takes_no_slot() {
    let (mut harness, grant) = Harness::request_grant_with(NO_ROWS);
    harness.send_grant(&grant, Term(1), &[(0, 0), (1, 1)]);
    let inputs = harness.attest_deliveries(0..1, harness.process);
    let proposal = find_proposal(&harness.run_round(inputs.clone())).unwrap().clone();
    harness.run_sweep(Some((proposal.header.grant, 0)));
    let packets = harness.run_round(inputs);
    let (id, query) = find_query(&packets).unwrap();
    assert!(find_proposal(&packets).is_none());

    // An error is no answer, and the request is repeated.
    let response = Box::new(Err(Error::Unavailable("unreadable".into())));
    harness.now += 100 * MILLISECOND;
    let packets = harness.run_round([(harness.leader, Packet::Response { id, response })]);
    assert!(find_proposal(&packets).is_none() && find_query(&packets).unwrap().0 == id);
    let mut state = ShardState::new(harness.network.registry.network_id());
    state.import_snapshot(harness.snapshot_parts[0].clone());
    state.admit_entry(&proposal.entries[0], harness.network.time).unwrap();
    let rows = query.keys.iter().map(|(_, key)| state.find_resident_row(*key)).collect();
    assert!(find_proposal(&harness.send_rows(id, rows)).is_none());
    let inputs = harness.attest_deliveries(1..2, harness.process);
    assert_eq!(find_proposal(&harness.run_round(inputs)).unwrap().entries[0].slot, 3);
}

/// The second message would otherwise have another flow, and could overtake the first.
#[test]
fn messages_of_a_connection_wait_behind_one_that_lacks_its_head() {
    let (mut harness, (_, row)) = Harness::with_stored_head();
    let grant = find_proposal(&harness.submit_message()).unwrap().header.grant;
    harness.run_sweep(Some((grant, 1)));
    let (id, _) = find_query(&harness.submit_message()).unwrap();
    let module = hash_object(b"module");
    let spawns =
        [(); 2].map(|()| harness.network.sign_spawn(&derive_key("client"), SHARD, module, b""));
    let targets = spawns.each_ref().map(|spawn| spawn.target);
    let inputs = (0..).zip(spawns).map(|(client, spawn)| {
        (Peer::Client(client), Packet::Submit { messages: vec![spawn], watch: false })
    });
    assert_eq!(list_targets(&harness.run_round(inputs)), [targets[1]]);
    harness.now += 2 * MILLISECOND;
    assert_eq!(
        list_targets(&harness.send_rows(id, vec![Some(row)])),
        [harness.process, targets[0]]
    );
}
