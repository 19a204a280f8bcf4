//! Writes and reads a graph of values exactly: with its classes, shared references and cycles.
//!
//! An object's first occurrence has only the header that creates it, which `runtime/graph.js` defines.
//! The contents of all objects follow in that order, so neither side recurses.
//!
//! In a compact graph, only the objects and strings after `SHARED_TAG` have an index. Otherwise, as in
//! version 1 of the export, every object has one and no string, so the bytes depend only on the values.
//!
//! In every unsafe block, the callee gets live values. No script runs during a write.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::vec::Vec;
use core::ffi::c_void;
use core::mem::ManuallyDrop;

use rquickjs_sys::*;

use crate::host::NativeFunction;
use crate::internals::{
    VisitFunction, concatenate_strings, count_references, get_rope_part, get_string_mark,
    get_type_key, visit_items, visit_properties,
};
use crate::queue::Queue;
use crate::stream::{read_array, read_bytes, read_sized, write_bytes, write_sized, write_tagged};
use crate::value::{Result, Thrown, Value, get_context, throw_type_error};

const UNDEFINED_TAG: u8 = 0;
const NULL_TAG: u8 = 1;
const FALSE_TAG: u8 = 2;
const TRUE_TAG: u8 = 3;
const INTEGER_TAG: u8 = 4;
const FLOAT_TAG: u8 = 5;
const STRING_TAG: u8 = 6;
/// Occurs only in a header.
const BYTES_TAG: u8 = 7;
const SMALL_BIGINT_TAG: u8 = 8;
const DECIMAL_BIGINT_TAG: u8 = 9;
/// The index of an earlier object. Those that both sides know have the first indexes.
const REFERENCE_TAG: u8 = 10;
/// A count, and that many values of a header.
const HEADER_TAG: u8 = 11;
/// The index of an earlier header among those that have only a kind and a class.
const REPEATED_HEADER_TAG: u8 = 12;
/// The index of an earlier property name.
const REPEATED_NAME_TAG: u8 = 13;
/// Ends an object's items. After its properties, `TRUE_TAG` or `FALSE_TAG` says whether it is extensible.
const END_TAG: u8 = 14;
/// The value that follows gets the next index.
const SHARED_TAG: u8 = 15;
/// Two strings follow, whose concatenation is the value.
const ROPE_TAG: u8 = 16;

/// The reader's table has blocks of this length, so that it never copies itself.
const TABLE_BLOCK_LENGTH: usize = 1 << 10;
const REPEATABLE_HEADER_LENGTH: u32 = 2;
const MAX_REPEATED_NAME_COUNT: usize = 1 << 12;
/// The flags of a property that is an accessor, is private or has a symbol as its key.
const SPECIAL_PROPERTY_FLAGS: u8 = 0xf0;

/// A value that its object keeps alive.
type Borrowed = ManuallyDrop<Value>;

fn borrow_value(raw: JSValue) -> Borrowed {
    ManuallyDrop::new(Value::from_raw(raw).unwrap_or(Value::UNDEFINED))
}

/// Calls `visit` with each item of `object`, or with each property's value, name and flags.
pub fn visit_contents(
    list: VisitFunction,
    object: JSValue,
    mut visit: impl FnMut(&Value, JSAtom, u8) -> Result<()>,
) -> Result<()> {
    unsafe extern "C" fn call_closure(
        closure: *mut c_void,
        value: JSValue,
        name: JSAtom,
        flags: u8,
    ) {
        unsafe { (*closure.cast::<&mut dyn FnMut(JSValue, JSAtom, u8)>())(value, name, flags) }
    }
    let mut result = Ok(());
    let mut closure: &mut dyn FnMut(JSValue, JSAtom, u8) = &mut |value, name, flags| {
        if result.is_ok() {
            result = visit(&borrow_value(value), name, flags);
        }
    };
    unsafe { list(get_context(), object, call_closure, (&raw mut closure).cast()) };
    result
}

pub fn read_elements(array: &Value) -> Result<Vec<Value>> {
    (0..array.get_length()?).map(|index| array.get_element(index)).collect()
}

struct Writer<'a> {
    get_header: &'a Value,
    is_compact: bool,
    /// An object's number is its index.
    queue: Queue,
    index_count: u32,
    /// The index of each symbol, and of each shared rope.
    other_indexes: BTreeMap<JSValue, u32>,
    header_indexes: BTreeMap<u64, u32>,
    header_count: u32,
    name_indexes: BTreeMap<JSAtom, u32>,
}

impl Writer<'_> {
    fn write_value(&mut self, value: &Value) -> Result<()> {
        match (value.get_tag(), value.as_number()) {
            (JS_TAG_UNDEFINED, _) => write_bytes(&[UNDEFINED_TAG]),
            (JS_TAG_NULL, _) => write_bytes(&[NULL_TAG]),
            (JS_TAG_BOOL, _) => write_bytes(&[if value.is_true() { TRUE_TAG } else { FALSE_TAG }]),
            (JS_TAG_INT, Some(number)) => write_tagged(INTEGER_TAG, &(number as i32).to_le_bytes()),
            (_, Some(number)) => write_tagged(FLOAT_TAG, &number.to_le_bytes()),
            (JS_TAG_BIG_INT | JS_TAG_SHORT_BIG_INT, _) => match value.as_integer() {
                Some((is_negative, magnitude)) if magnitude <= i64::MAX as u128 => {
                    let integer = magnitude as i64 ^ -i64::from(is_negative);
                    write_tagged(SMALL_BIGINT_TAG, &integer.to_le_bytes());
                }
                _ => value.with_text(|digits| write_sized(DECIMAL_BIGINT_TAG, digits))?,
            },
            _ => match self.find_index(value) {
                Some(index) => write_tagged(REFERENCE_TAG, &index.to_le_bytes()),
                None => self.write_first_occurrence(value)?,
            },
        }
        Ok(())
    }

    fn find_index(&self, value: &Value) -> Option<u32> {
        match value.get_tag() {
            JS_TAG_OBJECT => Queue::find_number(value),
            JS_TAG_STRING if self.is_compact => {
                unsafe { *get_string_mark(value.as_raw()) }.checked_sub(1)
            }
            _ => self.other_indexes.get(&value.as_raw()).copied(),
        }
    }

    fn write_first_occurrence(&mut self, value: &Value) -> Result<()> {
        let (raw, tag) = (value.as_raw(), value.get_tag());
        let is_shared = self.is_compact && unsafe { count_references(raw) } > 1;
        if is_shared {
            write_bytes(&[SHARED_TAG]);
        }
        if tag == JS_TAG_STRING_ROPE && self.is_compact {
            write_bytes(&[ROPE_TAG]);
            for is_right in [false, true] {
                self.write_value(&borrow_value(unsafe { get_rope_part(raw, is_right) }))?;
            }
        } else if value.is_string() {
            value.with_text(|bytes| write_sized(STRING_TAG, bytes))?;
        } else {
            self.write_header(value)?;
        }
        let index = self.index_count;
        if tag == JS_TAG_OBJECT {
            self.queue.push(value, index);
        } else if !value.is_string() {
            // The reader creates an object for a symbol, and expects its contents.
            let placeholder = Value::create_object()?;
            unsafe { JS_PreventExtensions(get_context(), placeholder.as_raw()) };
            self.queue.push(&placeholder, index);
        }
        if is_shared || !(self.is_compact || value.is_string()) {
            self.index_count += 1;
            match tag {
                JS_TAG_OBJECT => {}
                // The string must outlive its mark, and the call's memory is discarded.
                JS_TAG_STRING => unsafe { *get_string_mark(value.clone().into_raw()) = index + 1 },
                _ => _ = self.other_indexes.insert(raw, index),
            }
        }
        Ok(())
    }

    fn write_header(&mut self, value: &Value) -> Result<()> {
        let type_key = unsafe { get_type_key(value.as_raw()) };
        if let Some(index) = self.header_indexes.get(&type_key) {
            write_tagged(REPEATED_HEADER_TAG, &index.to_le_bytes());
            return Ok(());
        }
        let header = self.get_header.call(core::slice::from_ref(value))?;
        let length = header.get_length()?;
        write_tagged(HEADER_TAG, &length.to_le_bytes());
        for index in 0..length {
            let item = header.get_element(index)?;
            match item.as_bytes() {
                Some(bytes) => write_sized(BYTES_TAG, bytes),
                None => self.write_value(&item)?,
            }
        }
        if length == REPEATABLE_HEADER_LENGTH {
            self.header_indexes.insert(type_key, self.header_count);
            self.header_count += 1;
        }
        Ok(())
    }

    fn write_property(&mut self, value: &Value, name: JSAtom, flags: u8) -> Result<()> {
        if let Some(index) = self.name_indexes.get(&name) {
            write_tagged(REPEATED_NAME_TAG, &index.to_le_bytes());
        } else {
            let text = Value::from_raw(unsafe { JS_AtomToString(get_context(), name) })?;
            text.with_text(|bytes| write_sized(STRING_TAG, bytes))?;
            if self.name_indexes.len() < MAX_REPEATED_NAME_COUNT {
                self.name_indexes.insert(name, self.name_indexes.len() as u32);
            }
        }
        write_bytes(&[flags]);
        self.write_value(value)
    }
}

/// The arguments are the root, the objects that the reader has too, the function that returns a value's
/// header, and whether the graph is compact. Only the last graph of an export can be.
fn write_graph(arguments: &[Value]) -> Result {
    let known_objects = read_elements(&arguments[1])?;
    let mut writer = Writer {
        get_header: &arguments[2],
        is_compact: arguments[3].is_true(),
        queue: Queue::from_visited(&known_objects),
        index_count: known_objects.len() as u32,
        other_indexes: BTreeMap::new(),
        header_indexes: BTreeMap::new(),
        header_count: 0,
        name_indexes: BTreeMap::new(),
    };
    writer.write_value(&arguments[0])?;
    while let Some(object) = writer.queue.advance() {
        visit_contents(visit_items, object, |item, _, _| writer.write_value(item))?;
        write_bytes(&[END_TAG]);
        visit_contents(visit_properties, object, |value, name, flags| {
            writer.write_property(value, name, flags)
        })?;
        let is_fixed =
            unsafe { !JS_IsProxy(object) && JS_IsExtensible(get_context(), object) == 0 };
        write_bytes(&[if is_fixed { FALSE_TAG } else { TRUE_TAG }]);
    }
    Ok(Value::UNDEFINED)
}

struct Reader<'a> {
    hooks: &'a Value,
    is_compact: bool,
    queue: Queue,
    /// The values that have an index, in blocks.
    table: Vec<Vec<Value>>,
    /// For each repeatable header, the function that creates an object.
    factories: Vec<Value>,
    names: Vec<Value>,
}

fn check_index(value: Option<&Value>) -> Result {
    value.cloned().ok_or_else(|| throw_type_error("the exported state has an invalid index"))
}

fn read_indexed(values: &[Value]) -> Result {
    check_index(values.get(usize::from_le_bytes(read_array())))
}

impl Reader<'_> {
    fn assign_index(&mut self, value: Value) -> Value {
        if self.table.last().is_none_or(|block| block.len() == TABLE_BLOCK_LENGTH) {
            self.table.push(Vec::with_capacity(TABLE_BLOCK_LENGTH));
        }
        let last_index = self.table.len() - 1;
        self.table[last_index].push(value.clone());
        value
    }

    fn read_value(&mut self) -> Result {
        self.read_tagged(u8::from_le_bytes(read_array()))
    }

    fn read_tagged(&mut self, tag: u8) -> Result {
        let factory = match tag {
            UNDEFINED_TAG => return Ok(Value::UNDEFINED),
            NULL_TAG => return Ok(Value::NULL),
            FALSE_TAG | TRUE_TAG => return Ok(Value::from_bool(tag == TRUE_TAG)),
            INTEGER_TAG => return Ok(Value::from_number(i32::from_le_bytes(read_array()).into())),
            FLOAT_TAG => return Ok(Value::from_number(f64::from_le_bytes(read_array()))),
            STRING_TAG => return Value::from_text(&read_sized()),
            BYTES_TAG => return read_bytes(usize::from_le_bytes(read_array())),
            SMALL_BIGINT_TAG => {
                return Value::from_raw(unsafe {
                    JS_NewBigInt64(get_context(), i64::from_le_bytes(read_array()))
                });
            }
            DECIMAL_BIGINT_TAG => {
                return self
                    .hooks
                    .get_property(c"parseBigInt")?
                    .call(&[Value::from_text(&read_sized())?]);
            }
            REFERENCE_TAG => {
                let index = usize::from_le_bytes(read_array());
                let block = self.table.get(index / TABLE_BLOCK_LENGTH);
                return check_index(block.and_then(|block| block.get(index % TABLE_BLOCK_LENGTH)));
            }
            SHARED_TAG => return self.read_value().map(|value| self.assign_index(value)),
            ROPE_TAG => {
                let (left, right) = (self.read_value()?.into_raw(), self.read_value()?.into_raw());
                return Value::from_raw(unsafe { concatenate_strings(get_context(), left, right) });
            }
            REPEATED_HEADER_TAG => read_indexed(&self.factories)?,
            HEADER_TAG => {
                let length = u32::from_le_bytes(read_array());
                let header = (0..length).map(|_| self.read_value()).collect::<Result<Vec<_>>>()?;
                let factory = self.hooks.get_property(c"getFactory")?.call(&header)?;
                self.factories
                    .extend((length == REPEATABLE_HEADER_LENGTH).then(|| factory.clone()));
                factory
            }
            _ => {
                return Err(throw_type_error(&format!(
                    "the exported state has the unknown tag {tag}"
                )));
            }
        };
        let object = factory.call(&[])?;
        self.queue.push(&object, 0);
        Ok(if self.is_compact { object } else { self.assign_index(object) })
    }

    fn read_items(&mut self, object: &Value) -> Result<()> {
        let (mut index, mut add_item) = (0, None);
        while let [tag] = read_array()
            && tag != END_TAG
        {
            let (item, raw) = (self.read_tagged(tag)?, object.as_raw());
            if unsafe { JS_IsArray(raw) } {
                object.define_element(index, item);
                index += 1;
                continue;
            }
            let is_map = unsafe { JS_IsMap(raw) };
            let arguments = [item, if is_map { self.read_value()? } else { Value::UNDEFINED }];
            let add_item = match &mut add_item {
                Some(function) => function,
                absent => absent.insert(self.hooks.get_property(if is_map {
                    c"setInMap"
                } else {
                    c"addToSet"
                })?),
            };
            add_item.call_method(object, &arguments)?;
        }
        Ok(())
    }

    fn read_properties(&mut self, object: &Value) -> Result<()> {
        loop {
            let name = match read_array() {
                [REPEATED_NAME_TAG] => read_indexed(&self.names)?,
                [STRING_TAG] => {
                    let name = Value::from_text(&read_sized())?;
                    self.names
                        .extend((self.names.len() < MAX_REPEATED_NAME_COUNT).then(|| name.clone()));
                    name
                }
                [TRUE_TAG] => return Ok(()),
                _ => {
                    return check_status(unsafe {
                        JS_PreventExtensions(get_context(), object.as_raw())
                    });
                }
            };
            let ([flags], value, atom) = (read_array(), self.read_value()?, name.to_atom());
            let attributes = u32::from(flags) & JS_PROP_C_W_E | JS_PROP_THROW;
            check_status(unsafe {
                let status = JS_DefinePropertyValue(
                    get_context(),
                    object.as_raw(),
                    atom,
                    value.into_raw(),
                    attributes as i32,
                );
                JS_FreeAtom(get_context(), atom);
                status
            })?;
            if flags & SPECIAL_PROPERTY_FLAGS != 0 {
                let arguments = [object.clone(), name, Value::from_number(flags.into())];
                self.hooks.get_property(c"markSpecialField")?.call(&arguments)?;
            }
        }
    }
}

fn check_status(status: i32) -> Result<()> {
    if status < 0 { Err(Thrown) } else { Ok(()) }
}

/// The arguments are the objects that the writer had too, the hooks, and whether the graph is compact.
/// It returns the root.
fn read_graph(arguments: &[Value]) -> Result {
    let (table, factories, names) = Default::default();
    let (hooks, is_compact) = (&arguments[1], arguments[2].is_true());
    let queue = Queue::for_new_objects();
    let mut reader = Reader { hooks, is_compact, queue, table, factories, names };
    for object in read_elements(&arguments[0])? {
        reader.assign_index(object);
    }
    let root = reader.read_value()?;
    while let Some(object) = reader.queue.advance().map(borrow_value) {
        reader.read_items(&object)?;
        reader.read_properties(&object)?;
    }
    Ok(root)
}

pub const FUNCTIONS: &[NativeFunction] =
    &[(c"writeGraph", 4, write_graph), (c"readGraph", 3, read_graph)];
