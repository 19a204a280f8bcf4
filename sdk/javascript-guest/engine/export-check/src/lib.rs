//! Finds the state that version 1 of the export has omitted, by comparing the old module's heap with
//! its initial one.
//!
//! A script reaches an object that is younger than the build only through a top-level variable, which that
//! exporter compares, through the instance's fields, which it writes, or through an object of the build
//! that has changed. So each object of the build must be unchanged, unless the export accounts for it.

#![no_std]

extern crate alloc;

mod heap;

use alloc::borrow::ToOwned;
use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;
use alloc::{format, vec};

use crate::heap::Heap::{Current, Initial};
use crate::heap::{
    ACCESSOR_KIND, ARRAY_CLASS, ENUMERABLE_FLAG, Heap, HeapContext, HeapValue, KIND_FLAGS,
    LAZY_KIND, NATIVE_FUNCTION_CLASS, OBJECT_TAG, Slot, UNDEFINED_TAG, VARIABLE_TAG,
    are_values_equal, iterate_initial_objects,
};

/// What the old exporter does with an object of the build. It ignores one without a role.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// It has a fingerprint, and a field's reference to it moves to the new code's object.
    Constant,
    /// It has a fingerprint, but a field's reference to it becomes a copy.
    Builtin,
    /// It belongs to a variable that the export reports as changed.
    Reported,
    /// It belongs to a field's initial value, which the export replaces. It may since have been freed.
    Field,
}

struct Comparison {
    context: HeapContext,
    instance: u32,
    roles: BTreeMap<u32, Role>,
    /// The first variable whose value is each object.
    names: BTreeMap<u32, HeapValue>,
    reported_names: Vec<String>,
}

fn iterate_slots(object: u32) -> impl Iterator<Item = Slot> {
    let contents = Initial.iterate_contents(object).into_iter().flatten();
    Initial.iterate_properties(object).chain(contents)
}

fn iterate_items(collection: u32) -> impl Iterator<Item = HeapValue> {
    Initial.iterate_contents(collection).into_iter().flatten().map(|slot| slot.value)
}

fn are_slots_equal(initial: &Slot, current: &Slot) -> bool {
    // The first read of a built-in object's method creates that function.
    let is_created = || {
        initial.flags == current.flags | LAZY_KIND
            && current.flags & KIND_FLAGS == 0
            && current.value.tag == OBJECT_TAG
            && Current.get_class(current.value.address) == NATIVE_FUNCTION_CLASS
    };
    initial.name == current.name
        && match initial.flags == current.flags {
            true => are_values_equal(initial.value, current.value),
            false => is_created(),
        }
}

/// Returns the first slot that differs, and the heap that has it.
fn find_difference(
    mut initial: impl Iterator<Item = Slot>,
    mut current: impl Iterator<Item = Slot>,
) -> Option<(Heap, Slot)> {
    loop {
        match (initial.next(), current.next()) {
            (Some(before), Some(after)) if are_slots_equal(&before, &after) => {}
            (Some(before), _) => return Some((Initial, before)),
            (None, after) => return after.map(|slot| (Current, slot)),
        }
    }
}

impl Comparison {
    fn new(reported_names: Vec<String>) -> Option<Self> {
        let context = HeapContext::find()?;
        let instance = context.find_variable("veract:main.js", "process")?;
        let (roles, names) = Default::default();
        let mut comparison = Self { context, instance, roles, names, reported_names };
        comparison.add_variables()?;
        Some(comparison)
    }

    fn find_property(&self, object: u32, name: &str) -> Option<Slot> {
        let mut slots = Initial.iterate_properties(object);
        slots.find(|slot| self.context.read_name(Initial, slot.name) == name)
    }

    /// Gives a role to each object of the old runtime's `initialVariables`, whose last ones are built in.
    fn add_variables(&mut self) -> Option<()> {
        let variables = self.context.find_variable("veract:variables.js", "initialVariables")?;
        let (mut items, mut has_builtins) = (iterate_items(variables), false);
        while let Some((key, variable)) = items.next().zip(items.next()) {
            let name = Initial.read_text(key);
            has_builtins = has_builtins
                || (name.strip_prefix("globalThis."))
                    .and_then(|name| self.find_property(self.context.get_global_object(), name))
                    .is_some_and(|slot| slot.flags & ENUMERABLE_FLAG == 0);
            let role = match has_builtins {
                _ if self.reported_names.contains(&name) => Role::Reported,
                true => Role::Builtin,
                false => Role::Constant,
            };
            // Its properties are `value`, `groups`, `owner` and `fingerprint`.
            let mut properties = Initial.iterate_properties(variable.address);
            let (value, groups) = (properties.next()?.value, properties.next()?.value);
            if value.tag == OBJECT_TAG {
                self.names.entry(value.address).or_insert(key);
            }
            let objects =
                iterate_items(groups.address).flat_map(|group| iterate_items(group.address));
            self.roles.extend(objects.map(|object| (object.address, role)));
        }
        Some(())
    }

    /// Gives [`Role::Field`] to the fields' initial values and to the runtime's requests. It fails if
    /// something else refers to one of them, because that would not see the exported copy.
    fn add_fields(&mut self) -> Result<(), String> {
        let mut pending = vec![HeapValue::from_object(self.instance)];
        for (path, name) in
            [("veract:upgrade.js", "initialFields"), ("veract:replies.js", "pendingRequests")]
        {
            let address = self.context.find_variable(path, name).ok_or(name)?;
            self.roles.insert(address, Role::Field);
            pending.push(HeapValue::from_object(address));
        }
        let mut reference_counts = BTreeMap::<HeapValue, u32>::new();
        while let Some(HeapValue { tag, address }) = pending.pop() {
            let children: &mut dyn Iterator<Item = HeapValue> = match tag {
                VARIABLE_TAG => &mut [Initial.read_variable(address)].into_iter(),
                _ if address == self.instance => {
                    &mut Initial.iterate_properties(address).map(|slot| slot.value)
                }
                _ => &mut iterate_slots(address).map(|slot| slot.value),
            };
            for child in children.filter(|child| matches!(child.tag, OBJECT_TAG | VARIABLE_TAG)) {
                match self.roles.get(&child.address) {
                    _ if child.address == self.instance => {}
                    None | Some(Role::Field) => {
                        *reference_counts.entry(child).or_default() += 1;
                        let is_new = self.roles.insert(child.address, Role::Field).is_none();
                        pending.extend(is_new.then_some(child));
                    }
                    Some(Role::Builtin) if is_copied_silently(child.address) => {
                        return Err(self.describe_reference(child.address));
                    }
                    Some(_) => {}
                }
            }
        }
        let find_shared = |(value, count): (HeapValue, u32)| {
            let is_variable = value.tag == VARIABLE_TAG;
            let object = if is_variable { Initial.read_variable(value.address) } else { value };
            let is_shared = Initial.count_references(value.address) > count
                && object.tag == OBJECT_TAG
                && self.roles.get(&object.address) == Some(&Role::Field);
            is_shared.then_some(object.address)
        };
        match reference_counts.into_iter().find_map(find_shared) {
            Some(address) => Err(self.describe_reference(address)),
            None => Ok(()),
        }
    }

    fn find_name(&self, object: u32) -> Option<String> {
        match self.names.get(&object) {
            _ if object == self.instance => Some("this".to_owned()),
            _ if object == self.context.get_global_object() => Some("globalThis".to_owned()),
            name => name.map(|name| Initial.read_text(*name)),
        }
    }

    fn describe_object(&self, object: u32) -> String {
        let refers_to_object = |slot: &Slot| {
            let is_variable = slot.value.tag == VARIABLE_TAG;
            let value =
                if is_variable { Initial.read_variable(slot.value.address) } else { slot.value };
            slot.name != 0 && value == HeapValue::from_object(object)
        };
        let find_holder = || {
            let holders = iterate_initial_objects().filter(|holder| {
                *holder == self.instance || self.roles.get(holder) != Some(&Role::Field)
            });
            let slot = holders.flat_map(iterate_slots).find(refers_to_object)?;
            let name = self.context.read_name(Initial, slot.name);
            Some(if name == "constructor" {
                "a local class".into()
            } else {
                format!("the object in {name}")
            })
        };
        self.find_name(object).or_else(find_holder).unwrap_or_else(|| {
            let is_template = Initial.get_class(object) == ARRAY_CLASS
                && self.find_property(object, "raw").is_some();
            if is_template { "a tagged template's strings" } else { "an unnamed object" }.to_owned()
        })
    }

    fn describe_reference(&self, object: u32) -> String {
        format!("a reference to {}", self.describe_object(object))
    }

    /// Compares the properties of `object`, except for the static fields and globals that are reported.
    fn compare_properties(&self, object: u32) -> Option<(Heap, Slot)> {
        let prefix = (!self.reported_names.is_empty()).then(|| self.find_name(object)).flatten();
        let iterate_unreported = |heap: Heap| {
            let prefix = &prefix;
            heap.iterate_properties(object).filter(move |slot| {
                let Some(prefix) = prefix else { return true };
                let name = format!("{prefix}.{}", self.context.read_name(heap, slot.name));
                !self.reported_names.contains(&name)
            })
        };
        find_difference(iterate_unreported(Initial), iterate_unreported(Current))
    }

    /// The export has every field, except for the accessors, and the functions that the constructor set.
    fn compare_code_fields(&self) -> Option<(Heap, Slot)> {
        let is_accessor = |slot: &Slot| slot.flags & KIND_FLAGS == ACCESSOR_KIND;
        let is_code = |slot: &Slot| is_accessor(slot) || Initial.is_function(slot.value);
        let mut code = Initial.iterate_properties(self.instance).filter(is_code);
        let has_changed = |before: &Slot| {
            let iterate_named = |heap: Heap| {
                heap.iterate_properties(self.instance).filter(|slot| slot.name == before.name)
            };
            let is_omitted = |after: Slot| match is_accessor(before) {
                true => is_accessor(&after) || after.value.tag == UNDEFINED_TAG,
                false => after.value == before.value,
            };
            iterate_named(Current).next().is_some_and(is_omitted)
                && find_difference(iterate_named(Initial), iterate_named(Current)).is_some()
        };
        code.find(has_changed).map(|slot| (Initial, slot))
    }

    fn check_object(&self, object: u32) -> Option<String> {
        let role = self.roles.get(&object).copied();
        if matches!(role, Some(Role::Reported | Role::Field)) {
            return None;
        }
        let describe_object = || self.describe_object(object);
        let is_instance = object == self.instance;
        if !is_instance && Initial.read_header(object) != Current.read_header(object) {
            return Some(format!("a change of {}", describe_object()));
        }
        let property =
            if is_instance { self.compare_code_fields() } else { self.compare_properties(object) };
        if let Some((heap, slot)) = property {
            let name = self.context.read_name(heap, slot.name);
            return Some(format!("a change of the property {name} of {}", describe_object()));
        }
        let difference = match Initial.iterate_contents(object) {
            Some(initial) => find_difference(initial, Current.iterate_contents(object)?),
            None if role.is_some() && Initial.is_iterator(object) => None,
            None => return Some(format!("the unknown contents of {}", describe_object())),
        };
        match difference {
            Some((_, Slot { name: 0, .. })) => {
                Some(format!("a change of the contents of {}", describe_object()))
            }
            Some((heap, Slot { name, .. })) => {
                let name = self.context.read_name(heap, name);
                Some(format!("a change of the variable {name} in a closure"))
            }
            // Whatever else refers to the object is unchanged, so a further reference is in the state.
            None => (!is_instance
                && role != Some(Role::Constant)
                && Current.count_references(object) > Initial.count_references(object)
                && is_copied_silently(object))
            .then(|| self.describe_reference(object)),
        }
    }

    fn has_new_metadata(&self) -> bool {
        self.context.iterate_metadata_addresses().any(|address| {
            let current = Current.read_value(address);
            current != Initial.read_value(address)
                && (Current.iterate_properties(current.address).next().is_some()
                    || Current.count_references(current.address) > 1)
        })
    }

    fn find_omission(mut self) -> Option<String> {
        (self.add_fields().err())
            .or_else(|| iterate_initial_objects().find_map(|object| self.check_object(object)))
            .or_else(|| self.has_new_metadata().then(|| "a change of import.meta".to_owned()))
    }
}

/// Whether a copy of `object` would pass the migration, which refuses a function in the state.
fn is_copied_silently(object: u32) -> bool {
    let is_code = |slot: Slot| slot.flags & KIND_FLAGS != 0 || Initial.is_function(slot.value);
    !Initial.is_function(HeapValue::from_object(object))
        && !Initial.iterate_properties(object).any(is_code)
}

/// Describes one omission of an export that reports the variables `reported_names` as changed.
pub fn find_omission(reported_names: Vec<String>) -> Option<String> {
    match Comparison::new(reported_names) {
        Some(comparison) => comparison.find_omission(),
        None => Some("the state of an unknown engine".to_owned()),
    }
}
