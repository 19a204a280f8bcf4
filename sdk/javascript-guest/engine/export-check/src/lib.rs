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
    LAZY_KIND, NATIVE_FUNCTION_CLASS, OBJECT_TAG, Slot, UNDEFINED_TAG, VARIABLE_TAG, ValueComparer,
    iterate_initial_objects,
};

/// What the old exporter does with an object of the build. It ignores one without a role.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// It has a fingerprint, and a field's reference to it moves to the new code's object, or fails.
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
    values: ValueComparer,
}

fn iterate_slots(object: u32) -> impl Iterator<Item = Slot> {
    let contents = Initial.iterate_contents(object).into_iter().flatten();
    Initial.iterate_properties(object).chain(contents)
}

fn iterate_items(collection: u32) -> impl Iterator<Item = HeapValue> {
    Initial.iterate_contents(collection).into_iter().flatten().map(|slot| slot.value)
}

impl Comparison {
    fn new(reported_names: Vec<String>) -> Option<Self> {
        let context = HeapContext::find()?;
        let instance = context.find_variable("veract:main.js", "process")?;
        let (roles, names, values) = Default::default();
        let mut comparison = Self { context, instance, roles, names, reported_names, values };
        comparison.add_variables()?;
        Some(comparison)
    }

    /// Returns the first slot that differs, and the heap that has it.
    fn find_difference(
        &self,
        mut initial: impl Iterator<Item = Slot>,
        mut current: impl Iterator<Item = Slot>,
    ) -> Option<(Heap, Slot)> {
        loop {
            match (initial.next(), current.next()) {
                (Some(before), Some(after)) if self.are_slots_equal(&before, &after) => {}
                (Some(before), _) => return Some((Initial, before)),
                (None, after) => return after.map(|slot| (Current, slot)),
            }
        }
    }

    fn are_slots_equal(&self, initial: &Slot, current: &Slot) -> bool {
        initial.name == current.name
            && match initial.flags == current.flags {
                true => self.values.are_equal(initial.value, current.value),
                false => initial.flags == current.flags | LAZY_KIND && self.is_lazy_value(current),
            }
    }

    /// Whether the first read of a property can have created `slot`: a built-in method, or a prototype
    /// that has only the constructor that refers to it.
    fn is_lazy_value(&self, slot: &Slot) -> bool {
        let object = slot.value.address;
        let is_constructor = |property: Slot| {
            let is_link = |other: Slot| (other.name, other.value) == (slot.name, slot.value);
            self.context.read_name(Current, property.name) == "constructor"
                && Current.is_function(property.value)
                && Current.iterate_properties(property.value.address).any(is_link)
        };
        let is_new_prototype = || {
            let mut properties = Current.iterate_properties(object);
            self.context.is_plain_object(object, true)
                && properties.next().is_some_and(is_constructor)
                && properties.next().is_none()
        };
        slot.flags & KIND_FLAGS == 0
            && slot.value.tag == OBJECT_TAG
            && (Current.get_class(object) == NATIVE_FUNCTION_CLASS || is_new_prototype())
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
                // The migration refuses a copy of the SDK's objects, whose classes it does not know.
                true if !name.starts_with("veract.") => Role::Builtin,
                _ => Role::Constant,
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
        self.find_difference(iterate_unreported(Initial), iterate_unreported(Current))
    }

    fn compare_field(&self, name: u32) -> Option<(Heap, Slot)> {
        let iterate_named = |heap: Heap| {
            heap.iterate_properties(self.instance).filter(move |slot| slot.name == name)
        };
        self.find_difference(iterate_named(Initial), iterate_named(Current))
    }

    /// The export has every field, except for the accessors, functions and symbol keys that the constructor set.
    fn compare_code_fields(&self) -> Option<(Heap, Slot)> {
        let is_accessor = |slot: &Slot| slot.flags & KIND_FLAGS == ACCESSOR_KIND;
        let is_code = |slot: &Slot| {
            is_accessor(slot)
                || Initial.is_function(slot.value)
                || self.find_symbol(Initial, slot).is_some()
        };
        let is_omitted = |before: &Slot| {
            let is_undefined = |slot: &Slot| is_accessor(slot) || slot.value.tag == UNDEFINED_TAG;
            let after =
                Current.iterate_properties(self.instance).find(|slot| slot.name == before.name);
            after.is_some_and(|after| match is_undefined(before) {
                true => is_undefined(&after),
                false => after.value == before.value,
            })
        };
        let code = Initial.iterate_properties(self.instance).filter(is_code);
        code.filter(is_omitted).find_map(|slot| self.compare_field(slot.name))
    }

    /// Returns the description of the key of `slot`, if that is a symbol.
    fn find_symbol(&self, heap: Heap, slot: &Slot) -> Option<String> {
        let text = self
            .context
            .is_symbol(heap, slot.name)
            .then(|| self.context.read_name(heap, slot.name));
        text.filter(|text| !text.starts_with('#'))
    }

    /// The exporter knows a symbol key by its description, and so confuses it with another key of that text.
    fn compare_ambiguous_fields(&self) -> Option<(Heap, Slot)> {
        let compare_rivals = |heap: Heap, slot: Slot| {
            let text = self.find_symbol(heap, &slot)?;
            let is_rival = |other: &Slot| {
                other.name != slot.name && self.context.read_name(Initial, other.name) == text
            };
            let rival = Initial.iterate_properties(self.instance).find(is_rival)?;
            self.compare_field(slot.name).or_else(|| self.compare_field(rival.name))
        };
        [Initial, Current].into_iter().find_map(|heap| {
            heap.iterate_properties(self.instance).find_map(|slot| compare_rivals(heap, slot))
        })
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
        // The new constructor may create other items, or another target for a proxy.
        if is_instance && iterate_items(object).next().is_some() {
            return Some("the contents of this".to_owned());
        }
        let property = match is_instance {
            true => self.compare_code_fields().or_else(|| self.compare_ambiguous_fields()),
            false => self.compare_properties(object),
        };
        if let Some((heap, slot)) = property {
            let name = self.context.read_name(heap, slot.name);
            return Some(format!("a change of the property {name} of {}", describe_object()));
        }
        let difference = match Initial.iterate_contents(object) {
            Some(initial) => self.find_difference(initial, Current.iterate_contents(object)?),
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
                && (!self.context.is_plain_object(current.address, false)
                    || Current.iterate_properties(current.address).next().is_some()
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

/// Returns the name of each field that still has its initial function, and that function's name.
pub fn list_function_fields() -> Vec<[String; 2]> {
    let Some(comparison) = Comparison::new(Vec::new()) else { return Vec::new() };
    let describe_field = |slot: Slot| {
        let is_kept = slot.flags & KIND_FLAGS == 0
            && Initial.is_function(slot.value)
            && comparison.compare_field(slot.name).is_none();
        let name = is_kept.then(|| comparison.find_property(slot.value.address, "name"))??.value;
        let field = comparison.context.read_name(Initial, slot.name);
        name.is_string().then(|| [field, Initial.read_text(name)])
    };
    Initial.iterate_properties(comparison.instance).filter_map(describe_field).collect()
}
