//! Finds the objects that a build leaves outside the instance, and detects changes in them.
//!
//! In every unsafe block, the callee gets live values.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use rquickjs_sys::*;

use crate::graph::{read_elements, visit_contents};
use crate::host::NativeFunction;
use crate::internals::{
    VisitFunction, count_references, get_hidden_bytes, get_type_key, visit_hidden_state,
    visit_inherited_state, visit_items, visit_properties,
};
use crate::queue::Queue;
use crate::reflection::{build_array, write_source_outline};
use crate::stream::{write_bytes, write_sized, write_tagged};
use crate::value::{Result, Value, get_context};

const DATA_VISITS: &[VisitFunction] = &[visit_items, visit_properties];
/// `visit_hidden_state` is first, because it creates an object's lazy properties.
const OWN_VISITS: &[VisitFunction] = &[visit_hidden_state, visit_items, visit_properties];
const ALL_VISITS: &[VisitFunction] =
    &[visit_hidden_state, visit_items, visit_properties, visit_inherited_state];
/// The flags of a property that is enumerable or private. On a function, it is a static field.
const STATIC_FIELD_FLAGS: u8 = 0x44;

/// The arguments are an array of roots, an array of objects to skip, and the index of the first root
/// that only the last pass uses. It gives each object that the roots reach to one of them, and returns
/// three arrays for each root: the objects that it reaches through properties and items, those that need
/// closures or other hidden state, and those that need a prototype. Version 1 of the export has the first two.
fn partition_objects(arguments: &[Value]) -> Result {
    let mut seen = BTreeSet::from_iter(read_elements(&arguments[1])?.iter().map(Value::as_raw));
    let mut claim_object =
        |value: &Value| (value.is_object() && seen.insert(value.as_raw())).then(|| value.clone());
    let roots = read_elements(&arguments[0])?;
    let early_root_count = arguments[2].to_unsigned("the index")?;
    let mut groups = Vec::from_iter(roots.iter().map(|_| (Vec::new(), [0; 3])));
    let passes = [
        (DATA_VISITS, early_root_count),
        (OWN_VISITS, early_root_count),
        (ALL_VISITS, roots.len()),
    ];
    for (pass_index, (visits, root_count)) in passes.into_iter().enumerate() {
        for (root, (group, starts)) in roots.iter().zip(&mut groups).take(root_count) {
            starts[pass_index] = group.len();
            group.extend(claim_object(root));
        }
        for (group, starts) in &mut groups {
            let mut index = 0;
            while let Some(object) = group.get(index).map(Value::as_raw) {
                // The last pass repeats only its own visit for the objects of earlier ones.
                let is_visited = pass_index == 2 && index < starts[2];
                for visit in &visits[if is_visited { OWN_VISITS.len() } else { 0 }..] {
                    visit_contents(*visit, object, |child, _, _| {
                        group.extend(claim_object(child));
                        Ok(())
                    })?;
                }
                index += 1;
            }
        }
    }
    // Most are empty, and every array is part of the module.
    let empty_array = Value::create_array()?;
    let convert_group = |group: Vec<Value>| {
        if group.is_empty() { Ok(empty_array.clone()) } else { build_array(group) }
    };
    let split_group = |(mut group, starts): (Vec<Value>, [usize; 3])| {
        let (inherited, hidden) = (group.split_off(starts[2]), group.split_off(starts[1]));
        build_array([convert_group(group)?, convert_group(hidden)?, convert_group(inherited)?])
    };
    build_array(groups.into_iter().map(split_group).collect::<Result<Vec<_>>>()?)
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

/// Writes what an export of each object of an array omits, in a form that another module can compare:
/// the functions that it refers to, and the primitives in its closures.
fn write_code_outline(arguments: &[Value]) -> Result {
    for object in read_elements(&arguments[0])?.iter().map(Value::as_raw) {
        for visit in OWN_VISITS {
            visit_contents(*visit, object, |value, _, _| {
                match value.get_tag() {
                    JS_TAG_OBJECT | JS_TAG_SYMBOL => write_source_outline(value),
                    _ => write_slot(value)?,
                }
                Ok(())
            })?;
        }
    }
    Ok(Value::UNDEFINED)
}

/// The arguments are a root, an array of objects to skip, and an array of arrays of objects. For each
/// object of those arrays that the root refers to, not through another one, it returns the index of its
/// array and its own.
fn find_references(arguments: &[Value]) -> Result {
    let mut candidates = BTreeMap::new();
    for (group_index, group) in (0_u32..).zip(read_elements(&arguments[2])?) {
        for (index, object) in (0_u32..).zip(read_elements(&group)?) {
            if unsafe { !JS_IsFunction(get_context(), object.as_raw()) } {
                candidates.insert(object.as_raw(), [group_index, index]);
            }
        }
    }
    let mut references = BTreeSet::new();
    let mut queue = Queue::from_visited(&read_elements(&arguments[1])?);
    queue.push(&arguments[0], 0);
    while let Some(object) = queue.advance() {
        for visit in DATA_VISITS {
            visit_contents(*visit, object, |child, _, _| {
                if child.is_object() && Queue::find_number(child).is_none() {
                    // A candidate has a second reference, from its array.
                    let is_shared = unsafe { count_references(child.as_raw()) } > 1;
                    match is_shared.then(|| candidates.get(&child.as_raw())).flatten() {
                        Some(indexes) => _ = references.insert(*indexes),
                        None => queue.push(child, 0),
                    }
                }
                Ok(())
            })?;
        }
    }
    drop(queue);
    let convert_indexes =
        |indexes: [u32; 2]| build_array(indexes.map(|index| Value::from_number(index.into())));
    build_array(references.into_iter().map(convert_indexes).collect::<Result<Vec<_>>>()?)
}

/// The arguments are a root, an array of targets, and an array of objects to skip. It returns the objects
/// on a path from a target back to the root, or an empty array.
fn find_path(arguments: &[Value]) -> Result {
    let targets = BTreeSet::from_iter(read_elements(&arguments[1])?.iter().map(Value::as_raw));
    // An object's number is half the address of its parent, or 0 for the root.
    let get_parent = |child: &Value| {
        let address = Queue::find_number(child).filter(|number| *number > 0)? << 1;
        Some(Value::from_borrowed(JS_MKPTR(JS_TAG_OBJECT, address as *mut _)))
    };
    let mut queue = Queue::from_visited(&read_elements(&arguments[2])?);
    queue.push(&arguments[0], 0);
    while let Some(object) = queue.advance() {
        if targets.contains(&object) {
            return build_array(core::iter::successors(
                Some(Value::from_borrowed(object)),
                get_parent,
            ));
        }
        let number = unsafe { JS_VALUE_GET_PTR(object) } as u32 >> 1;
        for visit in ALL_VISITS {
            visit_contents(*visit, object, |child, _, _| {
                if child.is_object() && Queue::find_number(child).is_none() {
                    queue.push(child, number);
                }
                Ok(())
            })?;
        }
    }
    Value::create_array()
}

pub const FUNCTIONS: &[NativeFunction] = &[
    (c"partitionObjects", 3, partition_objects),
    (c"writeFingerprint", 2, write_fingerprint),
    (c"writeCodeOutline", 1, write_code_outline),
    (c"findReferences", 3, find_references),
    (c"findPath", 3, find_path),
];
