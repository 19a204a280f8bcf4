use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet, VecDeque};
use std::fmt::Debug;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::testing::EXPORTED_STATE;
use crate::{Builder, BuilderQuery, Lossless, StateReader, StateWriter};

type FixedHasher = BuildHasherDefault<DefaultHasher>;

/// A field with `#[lossless(unchecked)]`.
#[derive(Deserialize)]
#[serde(transparent)]
struct Unchecked<T>(T);

impl<T> Lossless for Unchecked<T> {}

fn export_value(value: &impl Serialize) -> Vec<u8> {
    EXPORTED_STATE.take();
    let mut writer = StateWriter::new();
    super::encode::encode_value(&mut writer, value).unwrap();
    writer.flush_with(&[]);
    EXPORTED_STATE.take()
}

fn import_value<T: DeserializeOwned>(state: Vec<u8>) -> Result<T, String> {
    import_with(state, StateReader::read_value).map(|Unchecked(value)| value)
}

fn deserialize_unchecked<T: DeserializeOwned>(reader: &mut StateReader) -> crate::Result<T> {
    reader.deserialize().map(|Unchecked(value)| value)
}

fn import_with<T>(
    state: Vec<u8>,
    read_value: fn(&mut StateReader) -> crate::Result<T>,
) -> Result<T, String> {
    let mut reader = StateReader::new(state.len());
    EXPORTED_STATE.set(state);
    let value = read_value(&mut reader).map_err(|error| error.as_str().to_owned())?;
    assert_eq!(reader.remaining_bytes(), 0);
    Ok(value)
}

fn convert_value<T: DeserializeOwned>(value: impl Serialize) -> Result<T, String> {
    import_value(export_value(&value))
}

fn convert_lossless<T: DeserializeOwned + Lossless>(value: impl Serialize) -> Result<T, String> {
    import_with(export_value(&value), StateReader::read_value)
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
    assert_eq!(released[0], 0x95);
    let exported = export_value(&value);
    assert!(exported == [&[0xdd, 0, 0, 0, 5], &released[1..]].concat());
    assert!(rmp_serde::from_slice(&exported).ok().as_ref() == Some(&value));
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
    assert_refused::<HashSet<u8>>([7; 20], "drops 19 of 20 items");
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

#[test]
fn keys_that_become_equal_are_refused_in_every_map_and_set() {
    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
    enum Asset {
        #[serde(alias = "UsdLegacy")]
        Usd,
    }
    impl Lossless for Asset {}

    let map = BTreeMap::from([("Usd", 1_000), ("UsdLegacy", 7)]);
    let set = Vec::from_iter(map.keys());
    let errors = [
        convert_lossless::<BTreeMap<Asset, u64>>(&map).err(),
        convert_lossless::<HashMap<Asset, u64>>(&map).err(),
        convert_lossless::<Vec<Option<HashMap<Asset, u64, FixedHasher>>>>([&map]).err(),
        convert_lossless::<BTreeSet<Asset>>(&set).err(),
        convert_lossless::<(u8, Box<HashSet<Asset, FixedHasher>>)>((1, &set)).err(),
        convert_value::<HashMap<Asset, u64>>(&map).err(),
    ];
    let expected = Some("state: the new type drops 1 of 2 items");
    assert_eq!(errors.each_ref().map(Option::as_deref), [expected; 6]);
}

#[test]
fn equal_keys_are_refused_in_a_recursive_type() {
    #[derive(Deserialize)]
    struct Tree(Vec<Tree>, HashSet<u8, FixedHasher>, Unchecked<HashSet<u16>>);
    impl Lossless for Tree {
        fn find_builder(query: &BuilderQuery) -> Option<Builder> {
            <(Vec<Tree>, HashSet<u8, FixedHasher>)>::find_builder(&query.enter_type::<Self>()?)
        }
    }

    let import_tree = |keys: [u8; 2]| {
        let leaf = ([0; 0], keys, [3]);
        import_with(export_value(&([leaf], [4], [5])), StateReader::deserialize::<Tree>)
    };
    let Tree(children, _, Unchecked(set)) = import_tree([1, 2]).unwrap();
    assert_eq!((children[0].1.len(), set), (2, HashSet::from([5])));
    let error = import_tree([1, 1]).err();
    assert_eq!(error.as_deref(), Some("state: the new type drops 1 of 2 items"));
}

#[test]
#[allow(unreachable_patterns, reason = "the derive matches the name twice")]
fn variants_with_one_name_are_refused() {
    #[derive(Debug, Serialize, Deserialize)]
    #[serde(rename_all = "lowercase")]
    enum Unit {
        Mbit,
        MBit,
    }
    assert_refused::<Unit>(Unit::MBit, "two variants have the name `mbit`");
}

#[test]
fn hash_tables_queues_and_heaps_are_kept_and_allocated_once() {
    const LENGTH: u32 = 300_001;
    let map: HashMap<u32, Vec<u32>, FixedHasher> =
        (0..LENGTH).map(|key| (key, vec![key])).collect();
    let (queue, heap) = (VecDeque::from_iter(0..LENGTH), BinaryHeap::from_iter(0..LENGTH));
    let sets = [HashSet::new(), HashSet::from([1_u8, 200])];
    let converted: (HashMap<_, _, _>, VecDeque<u32>, BinaryHeap<u32>, [HashSet<u8>; 2]) =
        convert_lossless((&map, &queue, &heap, &sets)).unwrap();
    assert_eq!([converted.1.capacity(), converted.2.capacity()], [LENGTH as usize; 2]);
    assert!(converted.2.as_slice() == heap.as_slice());
    assert!((converted.0, converted.1, converted.3) == (map, queue, sets));
    let error =
        convert_lossless::<HashMap<u8, u8>>(BTreeMap::from([(1, 1), (2, 256)])).unwrap_err();
    assert!(error.contains("expected u8"), "{error}");
}

#[test]
fn type_that_is_not_lossless_cannot_read_a_value_that_serde_may_change() {
    #[derive(Debug, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Amount {
        Cents(u64),
        Dollars(u64),
    }
    #[derive(Serialize)]
    struct Extended {
        kind: &'static str,
        balance: u8,
        debt: u8,
    }
    fn find_error<T: DeserializeOwned>(value: impl Serialize) -> Option<String> {
        import_with::<T>(export_value(&value), deserialize_unchecked).err()
    }

    let (extended, mut tickets) = (Extended { kind: "Open", balance: 1, debt: 2 }, 1..=1);
    tickets.next();
    for error in [
        find_error::<Amount>(Amount::Dollars(5)),
        find_error::<Tagged<u8>>(&extended),
        find_error::<Flattened<u8>>(&extended),
        find_error::<std::ops::RangeInclusive<u8>>(tickets),
    ] {
        assert!(error.as_ref().is_some_and(|text| text.contains("can lose a value")), "{error:?}");
    }
    assert_eq!(find_error::<Account<Order>>(Account { balance: Order::Limit(1) }), None);
}

#[test]
fn none_that_an_earlier_sdk_may_have_made_of_some_is_refused() {
    fn check_value<T>(balance: T)
    where
        T: Serialize + DeserializeOwned + PartialEq + Debug,
    {
        let released = rmp_serde::to_vec_named(&Account { balance: Some(balance) }).unwrap();
        for result in [
            import_value::<Account<Option<T>>>(released.clone()),
            import_with(released.clone(), deserialize_unchecked),
        ] {
            let error = result.unwrap_err();
            assert!(error.starts_with("state.balance: an earlier SDK may have"), "{error}");
        }
        let accepted = import_with(released, |reader| {
            reader.accept_ambiguous_none();
            deserialize_unchecked(reader)
        });
        assert_eq!(accepted, Ok(Account { balance: None::<T> }));
        assert_round_trip(Account { balance: None::<T> });
    }

    check_value(None::<u8>);
    check_value(());
    check_value(Box::new(Wrapper(None::<String>)));
    let unambiguous = (None::<u8>, None::<Marker>, None::<(Option<u8>,)>, Some(Some(1_u8)));
    assert_eq!(import_value(rmp_serde::to_vec_named(&unambiguous).unwrap()), Ok(unambiguous));
}

#[derive(Default)]
struct HashCounter(Cell<u32>);

impl BuildHasher for HashCounter {
    type Hasher = DefaultHasher;

    fn build_hasher(&self) -> DefaultHasher {
        self.0.set(self.0.get() + 1);
        DefaultHasher::new()
    }
}

/// An expected failure. A table that grows holds its old and its new storage, for which a process
/// at its memory limit has no room.
#[test]
#[should_panic(expected = "the table was rehashed")]
fn large_hash_map_is_imported_without_rehashing() {
    const ENTRY_COUNT: u32 = 300_000;
    let entries = BTreeMap::from_iter((0..ENTRY_COUNT).zip(0_u64..));
    let map: HashMap<u32, u64, HashCounter> = convert_value(entries).unwrap();
    assert_eq!(map.len(), ENTRY_COUNT as usize);
    assert_eq!(map.hasher().0.get(), ENTRY_COUNT, "the table was rehashed");
}
