//! Finds the objects that a build leaves outside the instance, and detects changes in them.
//!
//! In every unsafe block, the callee gets live values.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use rquickjs_sys::*;

use crate::graph::{Queue, read_elements, visit_contents};
use crate::host::NativeFunction;
use crate::internals::{
    VisitFunction, get_hidden_bytes, get_type_key, visit_hidden_state, visit_items,
    visit_properties,
};
use crate::stream::{write_bytes, write_sized, write_tagged};
use crate::value::{Result, Value, get_context};

const DATA_VISITS: &[VisitFunction] = &[visit_items, visit_properties];
/// `visit_hidden_state` is first, because it creates an object's lazy properties.
const ALL_VISITS: &[VisitFunction] = &[visit_hidden_state, visit_items, visit_properties];
/// The flags of a property that is enumerable or private. On a function, it is a static field.
const STATIC_FIELD_FLAGS: u8 = 0x44;

fn build_array(values: impl IntoIterator<Item = Value>) -> Result {
    let array = Value::create_array()?;
    (0..).zip(values).for_each(|(index, value)| array.define_element(index, value));
    Ok(array)
}

/// The arguments are an array of values and the process. It gives each object that the values reach
/// to one of them, and returns two arrays for each value: the objects that it reaches through
/// properties and items, and those that only closures and other hidden state refer to.
fn partition_objects(arguments: &[Value]) -> Result {
    let mut seen = BTreeSet::from([arguments[1].as_raw()]);
    let mut claim_object =
        |value: &Value| (value.is_object() && seen.insert(value.as_raw())).then(|| value.clone());
    let roots = read_elements(&arguments[0])?;
    let mut groups = Vec::from_iter(roots.iter().map(|root| Vec::from_iter(claim_object(root))));
    let mut extend_groups = |groups: &mut [Vec<Value>], visits: &[VisitFunction]| {
        for group in groups {
            let mut index = 0;
            while let Some(object) = group.get(index).map(Value::as_raw) {
                for visit in visits {
                    visit_contents(*visit, object, |child, _, _| {
                        group.extend(claim_object(child));
                        Ok(())
                    })?;
                }
                index += 1;
            }
        }
        Result::<()>::Ok(())
    };
    extend_groups(&mut groups, DATA_VISITS)?;
    let data_counts = Vec::from_iter(groups.iter().map(Vec::len));
    extend_groups(&mut groups, ALL_VISITS)?;
    let split_group = |(mut group, data_count): (Vec<Value>, usize)| {
        let hidden = group.split_off(data_count);
        build_array([build_array(group)?, build_array(hidden)?])
    };
    build_array(groups.into_iter().zip(data_counts).map(split_group).collect::<Result<Vec<_>>>()?)
}

/// A string or a large `BigInt` counts by its text, and any other value by its bits or address.
fn write_slot(value: &Value) -> Result<()> {
    const TEXT_TAG: u8 = 0;
    const BIGINT_TAG: u8 = 1;
    const BITS_TAG: u8 = 2;
    match value.get_tag() {
        JS_TAG_BIG_INT => value.with_text(|digits| write_sized(BIGINT_TAG, digits)),
        _ if value.is_string() => value.with_text(|bytes| write_sized(TEXT_TAG, bytes)),
        _ => {
            write_tagged(BITS_TAG, &value.as_raw().to_le_bytes());
            Ok(())
        }
    }
}

/// Writes all state of each object of an array, for a digest. The caller keeps the arrays of
/// [`partition_objects`], so no other object can get the address of one in them. It omits the
/// static fields of the second argument, which are variables themselves.
fn write_fingerprint(arguments: &[Value]) -> Result {
    for object in read_elements(&arguments[0])?.iter().map(Value::as_raw) {
        let has_static_fields = object == arguments[1].as_raw();
        write_bytes(&unsafe { get_type_key(object) }.to_le_bytes());
        for visit in ALL_VISITS {
            visit_contents(*visit, object, |value, name, flags| {
                if has_static_fields && flags & STATIC_FIELD_FLAGS != 0 {
                    return Ok(());
                }
                write_bytes(&[flags]);
                if name != JS_ATOM_NULL {
                    write_slot(&Value::from_raw(unsafe { JS_AtomToString(get_context(), name) })?)?;
                }
                write_slot(value)
            })?;
        }
        let mut length = 0;
        let pointer = unsafe { get_hidden_bytes(get_context(), object, &mut length) };
        if length > 0 {
            write_bytes(unsafe { core::slice::from_raw_parts(pointer, length) });
        }
        write_bytes(&[u8::MAX]);
    }
    Ok(Value::UNDEFINED)
}

/// The arguments are a root, the process, and an array of arrays of objects. For each of those objects
/// that the root refers to, not through another one, it returns the index of its array and its own.
fn find_references(arguments: &[Value]) -> Result {
    let mut candidates = BTreeMap::new();
    for (group_index, group) in (0_u32..).zip(read_elements(&arguments[2])?) {
        for (index, object) in (0_u32..).zip(read_elements(&group)?) {
            if unsafe { !JS_IsFunction(get_context(), object.as_raw()) } {
                candidates.insert(object.as_raw(), [group_index, index]);
            }
        }
    }
    let (mut queue, mut references) = (Queue::default(), BTreeSet::new());
    queue.push(&arguments[1]);
    queue.push(&arguments[0]);
    let mut index = 1;
    while let Some(object) = queue.values.get(index).map(Value::as_raw) {
        for visit in DATA_VISITS {
            visit_contents(*visit, object, |child, _, _| {
                if child.is_object() && queue.find_index(child).is_none() {
                    match candidates.get(&child.as_raw()) {
                        Some(indexes) => _ = references.insert(*indexes),
                        None => queue.push(child),
                    }
                }
                Ok(())
            })?;
        }
        index += 1;
    }
    let convert_indexes =
        |indexes: [u32; 2]| build_array(indexes.map(|index| Value::from_number(index.into())));
    build_array(references.into_iter().map(convert_indexes).collect::<Result<Vec<_>>>()?)
}

pub const FUNCTIONS: &[NativeFunction] = &[
    (c"partitionObjects", 2, partition_objects),
    (c"writeFingerprint", 2, write_fingerprint),
    (c"findReferences", 3, find_references),
];
