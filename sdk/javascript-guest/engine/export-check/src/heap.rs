//! Reads the heap of the module that an upgrade replaces, if that has the engine of release `e4fe83b4`.
//!
//! That engine never changes, so the addresses and offsets are those of its binary, and not of this one.

use alloc::boxed::Box;
use alloc::collections::BTreeSet;
use alloc::string::String;
use alloc::vec;
use core::cell::RefCell;
use core::iter::{empty, from_fn, once, successors};

#[link(wasm_import_module = "veract")]
unsafe extern "C" {
    fn read_previous_memory(is_initial: bool, address: u32, pointer: *mut u8, length: usize);
}

/// The list of all objects, shapes, bytecodes and closure variables that the build has left.
const OLD_OBJECTS_ADDRESS: u32 = 0x5a028;
const OBJECT_TYPE: u8 = 0;
const CONTEXT_TYPE: u8 = 5;
const TOP_LEVEL_VARIABLE_MARK: u8 = 2;

const BIGINT_TAG: i32 = -9;
const STRING_TAG: i32 = -7;
const ROPE_TAG: i32 = -6;
/// QuickJS uses neither this tag nor the next. They stand for a `JSArrayBuffer` and a `JSVarRef`.
const BUFFER_TAG: i32 = -5;
pub const VARIABLE_TAG: i32 = -4;
pub const OBJECT_TAG: i32 = -1;
const INTEGER_TAG: i32 = 0;
pub const UNDEFINED_TAG: i32 = 3;
/// Shorter strings and integers are compared again for each reference.
const MIN_CACHED_LENGTH: u32 = 128;
const FLOAT_OFFSET: u64 = 0x7ff8_000a << 32;

pub const ENUMERABLE_FLAG: u8 = 4;
pub const KIND_FLAGS: u8 = 48;
pub const ACCESSOR_KIND: u8 = 16;
const BINDING_KIND: u8 = 32;
/// The first read of such a property creates its value.
pub const LAZY_KIND: u8 = 48;

const OBJECT_CLASS: u16 = 1;
pub const ARRAY_CLASS: u16 = 2;
pub const NATIVE_FUNCTION_CLASS: u16 = 12;

/// The bits of a `JSValue`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct HeapValue {
    pub tag: i32,
    pub address: u32,
}

impl HeapValue {
    pub fn from_object(address: u32) -> Self {
        Self { tag: if address == 0 { INTEGER_TAG } else { OBJECT_TAG }, address }
    }

    fn from_bits(bits: u32) -> Self {
        Self { tag: INTEGER_TAG, address: bits }
    }

    pub fn is_string(self) -> bool {
        matches!(self.tag, STRING_TAG | ROPE_TAG)
    }

    /// Returns bits that are equal for an integer and the same number as a float.
    fn normalize_bits(self) -> u64 {
        match self.tag {
            INTEGER_TAG => f64::from(self.address as i32).to_bits().wrapping_sub(FLOAT_OFFSET),
            _ => u64::from(self.tag as u32) << 32 | u64::from(self.address),
        }
    }
}

/// A property, an item or another part of an object's state.
#[derive(Clone, Copy)]
pub struct Slot {
    /// The atom of a property or of a closure's variable, or 0.
    pub name: u32,
    pub flags: u8,
    pub value: HeapValue,
}

pub type Slots = Box<dyn Iterator<Item = Slot>>;

fn box_values(values: impl IntoIterator<Item = HeapValue> + 'static) -> Slots {
    Box::new(values.into_iter().map(|value| Slot { name: 0, flags: 0, value }))
}

#[derive(Clone, Copy, PartialEq)]
pub enum Heap {
    /// The memory that the build has left.
    Initial,
    /// The memory before the upgrade.
    Current,
}

impl Heap {
    #[inline(never)]
    fn read_word(self, address: u32) -> u32 {
        let mut bytes = [0; 4];
        // SAFETY: the host writes that many bytes.
        unsafe { read_previous_memory(self == Self::Initial, address, bytes.as_mut_ptr(), 4) };
        u32::from_le_bytes(bytes)
    }

    pub fn read_value(self, address: u32) -> HeapValue {
        HeapValue { address: self.read_word(address), tag: self.read_word(address + 4) as i32 }
    }

    fn read_values(self, address: u32, count: u32) -> Slots {
        box_values((0..count).map(move |index| self.read_value(address + 8 * index)))
    }

    /// Returns the address of each link of the list whose head is at `head`.
    fn iterate_links(self, head: u32) -> impl Iterator<Item = u32> {
        let links = successors(Some(head), move |link| Some(self.read_word(link + 4)));
        links.skip(1).take_while(move |link| *link != head && *link != 0)
    }

    fn get_type(self, address: u32) -> u8 {
        (self.read_word(address - 8) >> 24) as u8 & 0x7f
    }

    pub fn count_references(self, address: u32) -> u32 {
        self.read_word(address - 4)
    }

    pub fn get_class(self, object: u32) -> u16 {
        (self.read_word(object + 8) >> 16) as u16
    }

    /// Returns the object's type, class, extensibility and prototype.
    pub fn read_header(self, object: u32) -> (u8, u32, u32) {
        let prototype = self.read_word(self.read_word(object + 12) + 36);
        (self.get_type(object), self.read_word(object + 8) & 0xffff_0002, prototype)
    }

    pub fn is_function(self, value: HeapValue) -> bool {
        value.tag == OBJECT_TAG && matches!(self.get_class(value.address), 12..=17 | 53..=57 | 59)
    }

    /// Returns the own properties. An accessor has two slots.
    pub fn iterate_properties(self, object: u32) -> Slots {
        let (shape, values) = (self.read_word(object + 12), self.read_word(object + 16));
        let keys = shape + 44 + 4 * self.read_word(shape + 16);
        Box::new((0..self.read_word(shape + 24)).flat_map(move |index| {
            let flags = (self.read_word(keys + 8 * index) >> 26) as u8;
            let name = self.read_word(keys + 8 * index + 4);
            let value = self.read_value(values + 8 * index);
            let (first, second) = match flags & KIND_FLAGS {
                ACCESSOR_KIND => (
                    HeapValue::from_object(value.address),
                    Some(HeapValue::from_object(value.tag as u32)),
                ),
                BINDING_KIND | LAZY_KIND => (HeapValue::from_bits(value.address), None),
                _ => (value, None),
            };
            let slots = once(first).chain(second).map(move |value| Slot { name, flags, value });
            slots.filter(|slot| slot.name != 0)
        }))
    }

    /// Returns each variable that a function captures, top-level ones included.
    pub fn iterate_variables(self, function: u32) -> impl Iterator<Item = Slot> {
        let (code, variables) = (self.read_word(function + 24), self.read_word(function + 28));
        let names = self.read_word(code + 28);
        let slots = (0..self.read_word(code + 40) >> 16).map(move |index| {
            let address = self.read_word(variables + 4 * index);
            let value = HeapValue { tag: VARIABLE_TAG, address };
            Slot { name: self.read_word(names + 8 * index + 4), flags: 0, value }
        });
        slots.filter(|slot| slot.value.address != 0)
    }

    pub fn read_variable(self, variable: u32) -> HeapValue {
        self.read_value(self.read_word(variable + 12))
    }

    /// Returns the state of `object` beyond its header and properties, or `None` for an unknown class.
    pub fn iterate_contents(self, object: u32) -> Option<Slots> {
        let [data, items, count] = [24, 28, 32].map(|offset| self.read_word(object + offset));
        let read_flag = |address| HeapValue::from_bits(self.read_word(address) & 0xff);
        let read_words = |offsets: [u32; 2]| {
            box_values(offsets.map(|offset| HeapValue::from_bits(self.read_word(data + offset))))
        };
        Some(match self.get_class(object) {
            // Objects, namespaces, native functions, and other classes without mutable contents.
            1 | 11 | 12 | 16 | 40 | 64..=66 => Box::new(empty()),
            // Arrays and `arguments`.
            2 | 8 => self.read_values(items, count),
            // Errors, dates and boxed primitives.
            3..=7 | 10 | 35 => self.read_values(object + 24, 1),
            // The `arguments` of sloppy code.
            9 => box_values((0..count).map(move |index| HeapValue {
                tag: VARIABLE_TAG,
                address: self.read_word(items + 4 * index),
            })),
            // Functions with bytecode, and their home objects. Another can take a freed one's address.
            13 | 17 | 55 | 59 => {
                let is_local = move |slot: &Slot| {
                    self.read_word(slot.value.address + 8) as u8 != TOP_LEVEL_VARIABLE_MARK
                };
                let code = [data, self.read_word(data + 16)].map(HeapValue::from_bits);
                let home = box_values(code.into_iter().chain([HeapValue::from_object(count)]));
                Box::new(self.iterate_variables(object).filter(is_local).chain(home))
            }
            // Bound functions.
            14 => Box::new(
                self.read_values(data, 2)
                    .chain(self.read_values(data + 24, self.read_word(data + 16))),
            ),
            // Native functions with data.
            15 => Box::new(
                read_words([0, 4])
                    .chain(self.read_values(data + 8, self.read_word(data + 4) >> 8 & 0xff)),
            ),
            // The pattern and the bytecode of a regular expression.
            19 => box_values([data, items].map(|address| HeapValue { tag: STRING_TAG, address })),
            20 => box_values([HeapValue { tag: BUFFER_TAG, address: data }]),
            // The offset, length and buffer of a view.
            22..=34 => Box::new(
                read_words([16, 20])
                    .chain(box_values([HeapValue::from_object(self.read_word(data + 12))])),
            ),
            // Maps and sets, without the deleted records that an iterator holds.
            36..=39 => {
                let links = self.iterate_links(data + 4);
                let links = links.filter(move |link| self.read_word(link - 12) >> 31 == 0);
                Box::new(links.flat_map(move |link| self.read_values(link + 12, 2)))
            }
            // Proxies, and whether they are revoked.
            51 => Box::new(self.read_values(data, 2).chain(box_values([read_flag(data + 17)]))),
            // The state, the reactions and the result of a promise.
            52 => {
                let read_bits =
                    move |index: u32| HeapValue::from_bits(self.read_word(data + 4 * index));
                Box::new(box_values((0..5).map(read_bits)).chain(self.read_values(data + 24, 1)))
            }
            // The functions that settle a promise, and whether one has run.
            53 | 54 => box_values([self.read_value(data), read_flag(self.read_word(data + 8) + 4)]),
            _ => return None,
        })
    }

    /// Whether `object` is an iterator or generator, whose position the old exporter can compare.
    pub fn is_iterator(self, object: u32) -> bool {
        matches!(self.get_class(object), 41..=49 | 60)
    }

    /// Returns the length and halves of a rope, or the length, start and parent of a slice.
    fn split_string(self, HeapValue { tag, address }: HeapValue) -> Option<[HeapValue; 3]> {
        let length = HeapValue::from_bits(self.read_word(address));
        if tag == ROPE_TAG {
            return Some([length, self.read_value(address + 8), self.read_value(address + 16)]);
        }
        (self.read_word(address + 4) >> 28 & 3 == 1).then(|| {
            let parent = HeapValue { tag: STRING_TAG, address: self.read_word(address + 16) };
            [length, HeapValue::from_bits(self.read_word(address + 20)), parent]
        })
    }

    /// Returns the code units of a string or rope.
    fn iterate_units(self, value: HeapValue) -> impl Iterator<Item = u16> {
        let mut pending = vec![value];
        let leaves = from_fn(move || {
            loop {
                match pending.pop()? {
                    HeapValue { tag: ROPE_TAG, address } => {
                        pending.extend([16, 8].map(|offset| self.read_value(address + offset)));
                    }
                    leaf => return Some(leaf.address),
                }
            }
        });
        leaves.flat_map(move |string| {
            let (header, first) = (self.read_word(string), self.read_word(string + 16));
            let start = match self.read_word(string + 4) >> 28 & 3 {
                0 => string + 16,
                1 => first + 16 + self.read_word(string + 20),
                _ => first,
            };
            let (shift, mask) = if header >> 31 == 1 { (1, 0xffff) } else { (0, 0xff) };
            let read_unit = move |index| self.read_word(start + (index << shift)) as u16 & mask;
            (0..header & 0x7fff_ffff).map(read_unit)
        })
    }

    pub fn read_text(self, value: HeapValue) -> String {
        let characters = char::decode_utf16(self.iterate_units(value));
        characters.map(|result| result.unwrap_or(char::REPLACEMENT_CHARACTER)).collect()
    }

    /// Returns the words of a `JSBigInt`, or those of a `JSArrayBuffer` and its data.
    fn iterate_words(self, value: HeapValue) -> impl Iterator<Item = u32> {
        let length = self.read_word(value.address);
        let (flags, start, byte_count) = match value.tag {
            BIGINT_TAG => (0, value.address + 4, 4 * length),
            _ => (
                self.read_word(value.address + 8) & 0xffff,
                self.read_word(value.address + 12),
                length,
            ),
        };
        let read_masked = move |offset: u32| {
            self.read_word(start + offset) << (8 * 4_u32.saturating_sub(byte_count - offset))
        };
        [length, flags].into_iter().chain((0..byte_count).step_by(4).map(read_masked))
    }
}

/// Compares objects and symbols by identity, and all else by contents, because addresses are reused.
#[derive(Default)]
pub struct ValueComparer {
    /// The long strings and integers that are equal, which many objects can share.
    equal_pairs: RefCell<BTreeSet<(HeapValue, HeapValue)>>,
}

impl ValueComparer {
    pub fn are_equal(&self, initial: HeapValue, current: HeapValue) -> bool {
        let (before, after) = (Heap::Initial, Heap::Current);
        match initial.tag {
            STRING_TAG | ROPE_TAG | BIGINT_TAG => {
                if self.equal_pairs.borrow().contains(&(initial, current)) {
                    return true;
                }
                let is_equal = self.are_contents_equal(initial, current);
                if is_equal && before.read_word(initial.address) & 0x7fff_ffff >= MIN_CACHED_LENGTH
                {
                    self.equal_pairs.borrow_mut().insert((initial, current));
                }
                is_equal
            }
            BUFFER_TAG => self.are_contents_equal(initial, current),
            VARIABLE_TAG => {
                let address = initial.address;
                current == initial
                    && self.are_equal(before.read_variable(address), after.read_variable(address))
            }
            _ => initial.normalize_bits() == current.normalize_bits(),
        }
    }

    fn are_contents_equal(&self, initial: HeapValue, current: HeapValue) -> bool {
        let (before, after) = (Heap::Initial, Heap::Current);
        if !initial.is_string() || !current.is_string() {
            return current.tag == initial.tag
                && before.iterate_words(initial).eq(after.iterate_words(current));
        }
        let parts = before.split_string(initial).zip(after.split_string(current));
        parts.is_some_and(|(old, new)| {
            old.into_iter().zip(new).all(|(old, new)| self.are_equal(old, new))
        }) || before.iterate_units(initial).eq(after.iterate_units(current))
    }
}

/// Returns every object that the build has left.
pub fn iterate_initial_objects() -> impl Iterator<Item = u32> {
    let links = Heap::Initial.iterate_links(OLD_OBJECTS_ADDRESS);
    links.filter(|link| Heap::Initial.get_type(*link) == OBJECT_TYPE)
}

/// The address of the `JSContext`.
#[derive(Clone, Copy)]
pub struct HeapContext(u32);

impl HeapContext {
    pub fn find() -> Option<Self> {
        let mut links = Heap::Initial.iterate_links(OLD_OBJECTS_ADDRESS);
        links.find(|link| Heap::Initial.get_type(*link) == CONTEXT_TYPE).map(Self)
    }

    pub fn get_global_object(self) -> u32 {
        Heap::Initial.read_word(self.0 + 256)
    }

    /// Whether `object` is extensible, has no hidden contents, and inherits from `Object.prototype` or nothing.
    pub fn is_plain_object(self, object: u32, has_prototype: bool) -> bool {
        let prototype = Heap::Initial.read_word(Heap::Initial.read_word(self.0 + 48) + 8);
        let flags = u32::from(OBJECT_CLASS) << 16 | 2;
        Heap::Current.read_header(object)
            == (OBJECT_TYPE, flags, if has_prototype { prototype } else { 0 })
    }

    /// Returns the string of an atom, unless that is an integer.
    fn find_string(self, heap: Heap, atom: u32) -> Option<u32> {
        let atoms = heap.read_word(heap.read_word(self.0 + 8) + 568);
        (atom >> 31 == 0).then(|| heap.read_word(atoms + 4 * atom))
    }

    /// Whether an atom is a symbol or a private name.
    pub fn is_symbol(self, heap: Heap, atom: u32) -> bool {
        self.find_string(heap, atom).is_some_and(|string| heap.read_word(string + 4) >> 30 >= 2)
    }

    /// Returns the text of an atom.
    pub fn read_name(self, heap: Heap, atom: u32) -> String {
        match self.find_string(heap, atom) {
            Some(address) => heap.read_text(HeapValue { tag: STRING_TAG, address }),
            None => alloc::format!("{}", atom & 0x7fff_ffff),
        }
    }

    /// Returns the address of each module's `import.meta`, which its first use creates.
    pub fn iterate_metadata_addresses(self) -> impl Iterator<Item = u32> {
        Heap::Initial.iterate_links(self.0 + 292).map(|link| link + 180)
    }

    /// Returns the object in the variable `name` of the runtime's file `path`.
    pub fn find_variable(self, path: &str, name: &str) -> Option<u32> {
        let heap = Heap::Initial;
        let mut links = heap.iterate_links(self.0 + 292);
        let link = links.find(|link| self.read_name(heap, heap.read_word(link - 4)) == path)?;
        let mut slots = heap.iterate_variables(heap.read_word(link + 76));
        let slot = slots.find(|slot| self.read_name(heap, slot.name) == name)?;
        Some(heap.read_variable(slot.value.address).address)
    }
}
