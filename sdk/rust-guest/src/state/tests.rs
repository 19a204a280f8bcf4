use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::testing::EXPORTED_STATE;
use crate::{StateReader, StateWriter};

fn export_value(value: &impl Serialize) -> Vec<u8> {
    EXPORTED_STATE.take();
    let mut writer = StateWriter::new();
    writer.serialize(value).unwrap();
    writer.flush_with(&[]);
    EXPORTED_STATE.take()
}

fn import_value<T: DeserializeOwned>(state: Vec<u8>) -> Result<T, String> {
    let mut reader = StateReader::new(state.len());
    EXPORTED_STATE.set(state);
    let value = reader.deserialize().map_err(|error| error.as_str().to_owned())?;
    assert_eq!(reader.remaining_bytes(), 0);
    Ok(value)
}

fn convert_value<T: DeserializeOwned>(value: impl Serialize) -> Result<T, String> {
    import_value(export_value(&value))
}

#[track_caller]
fn assert_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(value: T) {
    assert_eq!(convert_value(&value), Ok(value));
}

#[track_caller]
fn assert_refused<T: DeserializeOwned + Debug>(value: impl Serialize, expected: &str) {
    let error = convert_value::<T>(value).unwrap_err();
    assert!(error.contains(expected), "{error}");
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Wrapper<T>(T);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Marker;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Order {
    Market,
    Limit(i64),
    Range(u8, u16),
    Stop { price: f64, note: Option<String> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Account<T> {
    balance: T,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Flattened<T> {
    #[serde(flatten)]
    account: Account<T>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tagged<T> {
    Open(Account<T>),
}

#[test]
fn nested_options_and_units_are_kept() {
    assert_round_trip(vec![None, Some(None), Some(Some(None)), Some(Some(Some(0_u8)))]);
    assert_round_trip(vec![Some(()), None, Some(())]);
    assert_round_trip((
        Some(1_u8),
        (),
        Some(Wrapper(None::<u8>)),
        Some(Marker),
        Some((None::<u8>,)),
    ));
    assert_round_trip(BTreeSet::from([None, Some(None), Some(Some(false))]));
    for balance in [None, Some(None), Some(Some(vec![200_u8; 70_000]))] {
        assert_round_trip(Tagged::Open(Account { balance: balance.clone() }));
        let inner = Flattened { account: Account { balance } };
        assert_round_trip(vec![Flattened { account: Account { balance: inner } }; 2]);
    }
}

#[test]
fn extreme_numbers_are_kept() {
    assert_round_trip((u128::MAX, i128::MIN, -1_i128, i128::MAX, u64::MAX, i64::MIN, '\u{10ffff}'));
    let (single, double) = (0xff80_0001, 0xfff0_0000_0000_0001);
    let floats: (f32, f64, f64) =
        convert_value((f32::from_bits(single), f64::from_bits(double), -0.0)).unwrap();
    assert_eq!(
        (floats.0.to_bits(), floats.1.to_bits(), floats.2.to_bits()),
        (single, double, 1 << 63)
    );
}

#[test]
fn released_encoding_is_read_and_written() {
    let lengths = [0, 1, 15, 16, 31, 32, 255, 256, 512, 513, 1_023, 1_025, 65_535, 65_536];
    let integers = (0..64).flat_map(|shift| [-1, 0, 1].map(|step| (1_i128 << shift) + step));
    let integers: Vec<_> = integers.flat_map(|number| [number as i64, -number as i64]).collect();
    let note = Some("é".to_owned());
    let value = (
        [Order::Market, Order::Limit(-3), Order::Range(200, 300), Order::Stop { price: 0.1, note }],
        lengths.map(|length| ("x".repeat(length), vec![true; length])),
        lengths.map(|length| (0..length).map(|key| (key, ())).collect::<BTreeMap<_, _>>()),
        (integers, u64::MAX, 5_u128 << 100, 7_i128, 1.5_f32, 'é', [200_u8; 32], vec![200_u8; 15]),
        (Marker, Wrapper(1_u8), Account { balance: None::<u8> }),
    );
    let released = rmp_serde::to_vec_named(&value).unwrap();
    assert!(export_value(&value) == released);
    assert!(import_value(released) == Ok(value));

    let value =
        (vec![vec![200_u8; 2_000]], Flattened { account: Account { balance: vec![1_u8; 99] } });
    assert_eq!(rmp_serde::from_slice::<Vec<Vec<u8>>>(&export_value(&value.0)).unwrap(), value.0);
    let value = (value, u128::MAX, i128::MIN);
    assert_eq!(import_value(rmp_serde::to_vec_named(&value).unwrap()), Ok(value));
}

#[test]
fn released_decoder_fails_on_a_value_that_it_would_change() {
    assert!(rmp_serde::from_slice::<Option<Option<u8>>>(&export_value(&Some(None::<u8>))).is_err());
}

#[test]
fn wider_types_hold_the_old_values() {
    assert_eq!(convert_value((1_u8, -1_i8, 3_u64, 4_u128)), Ok((1_u64, -1_i128, 3_u128, 4_u64)));
    assert_eq!(
        convert_value((0.1_f32, 0.5_f64, 7_u64)),
        Ok((f64::from(0.1_f32), 0.5_f32, 7.0_f64))
    );
    assert_eq!(convert_value((5_u8, vec![9_u8; 20])), Ok((Some(5_u8), vec![9_u16; 20])));
    let discarded: Account<IgnoredAny> =
        convert_value(Account { balance: Some(Some(())) }).unwrap();
    assert_eq!(discarded.balance, IgnoredAny);
}

#[test]
fn conversion_that_would_lose_a_value_fails_with_its_path() {
    #[derive(Debug, Deserialize)]
    #[allow(dead_code)]
    struct Misspelled {
        ballance: Option<u8>,
    }
    #[derive(Debug, Deserialize)]
    enum Reduced {
        Limit,
        #[serde(other)]
        Other,
    }
    let nested = Account { balance: Account { balance: 1 } };
    assert_refused::<Account<Misspelled>>(nested, "state.balance: unknown field `balance`");
    assert_refused::<Reduced>(Order::Market, "unknown variant `Market`");
    assert_refused::<Reduced>(Order::Limit(1), "state.Limit: invalid type");
    assert_refused::<f32>(0.1_f64, "f32 cannot hold");
    assert_refused::<f32>(16_777_217, "f32 cannot hold");
    assert_refused::<f64>(u64::MAX, "f64 cannot hold");
    assert_refused::<i128>(u128::MAX, "expected i128");
    assert_refused::<u128>(-1_i128, "expected u128");
    assert_refused::<u128>(-1_i64, "expected u128");
    assert_refused::<u64>(1_u128 << 64, "expected u64");
    assert_refused::<Option<u8>>(Some(None::<u8>), "expected u8");
    assert_refused::<BTreeSet<u8>>([1, 2, 1], "drops 1 of 3 items");
    assert_refused::<std::collections::HashSet<u8>>([7; 20], "drops 19 of 20 items");
    assert_refused::<(u8, u8)>((1, 2, 3), "drops 1 of 3 items");
    assert_refused::<[u8; 16]>(vec![0_u8; 17], "drops 1 of 17 items");
}

#[test]
fn trees_of_every_length_are_kept() {
    for length in (0..60).chain([1_000]) {
        let build_value = |key: u128| {
            (Some(None::<u8>), !key, vec![1_u8; key as usize], (0..key).collect::<BTreeSet<_>>())
        };
        let map: BTreeMap<_, _> =
            (0..length).map(|key| (key.to_string(), build_value(key))).collect();
        assert_round_trip((map, "end".to_owned()));
    }
}

#[test]
fn large_vectors_have_no_spare_capacity() {
    let value =
        (vec![7_u64; 200_001], Some(vec![200_u8; 1_100_001]), vec![Wrapper(vec![(); 3]); 99_999]);
    let (numbers, bytes, wrappers): (Vec<u64>, Option<Vec<u8>>, Vec<_>) =
        convert_value(&value).unwrap();
    let capacities = [numbers.capacity(), bytes.as_ref().unwrap().capacity(), wrappers.capacity()];
    assert_eq!(capacities, [200_001, 1_100_001, 99_999]);
    assert!((numbers, bytes, wrappers) == value);
}

#[test]
fn truncated_state_is_refused() {
    let state = export_value(&(vec![1_u8; 2_000], "text", Order::Limit(300), u128::MAX));
    for length in 0..state.len() {
        assert!(import_value::<(Vec<u8>, String, Order, u128)>(state[..length].to_vec()).is_err());
    }
}
