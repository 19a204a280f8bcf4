//! The shared vectors, and the descriptions that the guest SDK derived for the market.

use rand::prelude::*;
use serde_json::{Value, json};
use veract_example_messages::auction::{AuctionMessage, AuctionStatus};
use veract_example_messages::escrow::{Account, EscrowMessage};
use veract_example_messages::{STATUS_QUERY, decode_payload, encode_payload};
use veract_examples::{AUCTION, COUNTER, ESCROW};
use veract_interface::{Interface, InterfaceError, Role, check_upgrade};

fn list_vectors(name: &str) -> Vec<Value> {
    let vectors: Value =
        serde_json::from_str(include_str!("../../../docs/spec/vectors/interface.json")).unwrap();
    vectors[name].as_array().unwrap().clone()
}

fn describe_message(vector: &Value) -> Interface {
    Interface::parse(json!({ "version": 1, "message": vector["type"] }).to_string().as_bytes())
        .unwrap()
}

fn get_payload(vector: &Value) -> Vec<u8> {
    hex::decode(vector["payload"].as_str().unwrap()).unwrap()
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T, InterfaceError>, vector: &Value) {
    let error = result.expect_err(&vector.to_string()).to_string();
    assert!(error.contains(vector["error"].as_str().unwrap()), "{vector}: {error}");
}

#[test]
fn vectors_convert_in_both_directions() {
    for vector in [list_vectors("values"), list_vectors("alternative_inputs")].concat() {
        let payload = describe_message(&vector).encode(Role::Message, &vector["value"]);
        assert_eq!(payload, Ok(get_payload(&vector)), "{vector}");
    }
    for vector in list_vectors("values") {
        let value = describe_message(&vector).decode(Role::Message, &get_payload(&vector));
        assert_eq!(value.as_ref(), Ok(&vector["value"]));
    }
}

#[test]
fn invalid_input_is_refused_with_its_place_and_cause() {
    for vector in list_vectors("invalid_values") {
        assert_error(describe_message(&vector).encode(Role::Message, &vector["value"]), &vector);
    }
    for vector in list_vectors("invalid_payloads") {
        assert_error(
            describe_message(&vector).decode(Role::Message, &get_payload(&vector)),
            &vector,
        );
    }
    for vector in list_vectors("invalid_descriptions") {
        assert_error(Interface::parse(vector["description"].to_string().as_bytes()), &vector);
    }
    assert_error(Interface::parse(&vec![b' '; 300_000]), &json!({ "error": "above the limit" }));
}

fn encode_text(value_type: Value, text: &str) -> Result<Vec<u8>, InterfaceError> {
    describe_message(&json!({ "type": value_type }))
        .encode_text(Role::Message, &text.parse().unwrap())
}

#[test]
fn text_that_a_json_parser_would_change_is_refused() {
    let account = json!({ "struct": [["id", "u8"]] });
    for (value_type, text, error) in [
        (json!({ "enum": [["Deposit", "u64"]] }), r#"{"Deposit":1,"Deposit":1000}"#, "one of"),
        (
            json!({ "list": account }),
            r#"[{"id":1,"\u0069d":2}]"#,
            "0: the field \"id\" is repeated",
        ),
        (json!("u64"), "1.0000000000000000001", "type u64"),
        (json!("u64"), "18446744073709551616", "type u64"),
        (json!("u64"), "1e-400", "type u64"),
        (json!("u64"), "1e99999999999999999999", "type u64"),
        (json!("f64"), "9007199254740993", "f64"),
        (json!("f64"), "1e-400", "f64"),
        (json!("f64"), "1e400", "f64"),
        (json!("f32"), "1.00000005960464477539062500001", "f32"),
        (json!("f32"), "200000.01", "f32"),
        (json!("f32"), "200000.10", "f32"),
        (json!("f32"), "2097152.2", "f32"),
        (json!("f32"), "0.30000002", "f32"),
        (json!("f32"), "100000010", "f32"),
        (json!("f32"), "1e11", "f32"),
        (json!("string"), r#""\ud800""#, "valid Unicode"),
    ] {
        assert_error(encode_text(value_type, text), &json!({ "error": error, "text": text }));
    }
}

#[test]
fn numbers_in_text_are_encoded_exactly() {
    let expected = encode_text(json!("u128"), r#""18446744073709551616""#).unwrap();
    assert_eq!(encode_text(json!("u128"), " 18446744073709551616\n"), Ok(expected));
    assert_eq!(encode_text(json!("f64"), "-0").unwrap(), (-0.0_f64).to_le_bytes());
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..20_000 {
        let (single, double) = (f32::from_bits(random.random()), f64::from_bits(random.random()));
        if single.is_finite() && double.is_finite() {
            for text in [format!("{double:e}"), format!("{double:.16e}"), format!("{double}")] {
                assert_eq!(encode_text(json!("f64"), &text).unwrap(), double.to_le_bytes());
            }
            let (exact, shortest) = (f64::from(single), format!("{single:e}"));
            assert_eq!(
                encode_text(json!("f32"), &format!("{exact:e}")).unwrap(),
                single.to_le_bytes()
            );
            // The shortest form of a large integer ends in zeros that are not its digits.
            let typed: f64 = shortest.parse().unwrap();
            let changes_digits = typed != exact && typed.fract() == 0.0 && typed.abs() < 1e21;
            let expected = (!changes_digits).then(|| single.to_le_bytes().to_vec());
            assert_eq!(encode_text(json!("f32"), &shortest).ok(), expected, "{shortest}");
        }
    }
}

#[test]
fn upgrade_names_each_incompatible_difference() {
    for vector in list_vectors("upgrades") {
        let [old, new] = [&vector["old"], &vector["new"]].map(|description| {
            description
                .as_object()
                .map(|_| Interface::parse(description.to_string().as_bytes()).unwrap())
        });
        let differences =
            check_upgrade(old.as_ref(), new.as_ref()).err().map(|error| error.differences);
        assert_eq!(json!(differences.unwrap_or_default()), vector["differences"]);
    }
}

#[test]
fn market_descriptions_match_its_own_encoding() {
    assert_eq!(Interface::from_module(COUNTER.bytes), Ok(None));
    let auction = Interface::from_module(AUCTION.bytes).unwrap().unwrap();
    let bid =
        json!({ "Bid": { "amount": 300, "account": { "shard": 2, "opening_balance": "1000" } } });
    let expected =
        AuctionMessage::Bid { amount: 300, account: Account { shard: 2, opening_balance: 1_000 } };
    assert_eq!(auction.encode(Role::Message, &bid), Ok(encode_payload(&expected)));
    assert_eq!(auction.encode(Role::Query, &json!("Status")).unwrap(), STATUS_QUERY);
    let status = encode_payload(&AuctionStatus { bid_count: 7, ..AuctionStatus::default() });
    let answer = auction.decode(Role::Answer(STATUS_QUERY), &status).unwrap();
    assert_eq!(
        json!([answer["phase"], answer["leader"], answer["bid_count"]]),
        json!(["Open", null, "7"])
    );
}

#[test]
fn random_payloads_decode_exactly_when_the_guest_decodes_them() {
    let escrow = Interface::from_module(ESCROW.bytes).unwrap().unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut valid_count = 0;
    for _ in 0..200_000 {
        let length = random.random_range(1..14);
        let payload: Vec<u8> = (0..length)
            .map(|_| *[0, 1, 2, 4, 5, 0x7f, 0x80, 0xff, 0xff].choose(&mut random).unwrap())
            .collect();
        let expected =
            decode_payload::<EscrowMessage>(&payload).ok().map(|message| encode_payload(&message));
        let value = escrow.decode(Role::Message, &payload).ok();
        assert_eq!(
            value.map(|value| escrow.encode(Role::Message, &value).unwrap()),
            expected,
            "{payload:?}"
        );
        valid_count += usize::from(expected.is_some());
    }
    assert!(valid_count > 1_000, "{valid_count}");
}

#[test]
fn description_texts_are_valid_as_the_vectors_say() {
    for vector in list_vectors("description_texts") {
        let outcome = Interface::parse(vector["text"].as_str().unwrap().as_bytes());
        assert_eq!(outcome.is_ok(), vector["is_valid"], "{vector}: {outcome:?}");
    }
}
