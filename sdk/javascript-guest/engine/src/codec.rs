//! Encodes JavaScript values by the types of an interface description. `runtime/schema.js` defines
//! the types.

use alloc::format;
use alloc::rc::Rc;
use alloc::string::String;
use alloc::vec::Vec;

use rquickjs_sys::*;

use crate::host::NativeFunction;
use crate::internals::create_object_like;
use crate::memory::is_building;
use crate::value::{Global, Result, Thrown, Value, get_context, throw_type_error};

/// The types of the build, by handle. A later type's handle is an object, which frees it.
static TYPES: Global<Vec<Rc<Type>>> = Global::new(Vec::new());
static HANDLE_CLASS_ID: Global<JSClassID> = Global::new(0);

/// A list of values without bytes, such as units, may not be longer.
const MAX_EMPTY_ITEM_COUNT: usize = 1 << 10;

struct Member {
    name: Value,
    atom: JSAtom,
    value_type: Rc<Type>,
}

impl Drop for Member {
    fn drop(&mut self) {
        // SAFETY: the member owns a reference.
        unsafe { JS_FreeAtom(get_context(), self.atom) }
    }
}

/// The names of an object's properties, and an object with its shape.
struct Layout {
    members: Vec<Member>,
    template: Value,
}

enum Type {
    Unit,
    Bool,
    Integer {
        is_signed: bool,
        bit_count: u32,
    },
    F32,
    F64,
    String,
    Bytes,
    FixedBytes(usize),
    Option(Rc<Type>),
    List(Rc<Type>),
    Tuple(Vec<Member>),
    Struct(Layout),
    /// The layout is that of `{ kind, value }`.
    Enum(Vec<Member>, Layout),
    /// A type whose values two JavaScript functions convert, such as a `Map` to a list of pairs.
    Converted {
        encoded_type: Rc<Type>,
        encode: Value,
        decode: Value,
    },
}

/// The cause of a failure, after the path of the value. `None` if JavaScript threw.
struct CodecError(Option<String>);

type CodecResult<T = ()> = core::result::Result<T, CodecError>;

impl From<Thrown> for CodecError {
    fn from(_: Thrown) -> Self {
        Self(None)
    }
}

impl CodecError {
    #[cold]
    fn new(cause: &str) -> Self {
        Self(Some(format!(" {cause}")))
    }

    #[cold]
    fn from_mismatch(value: &Value, expected: &str) -> Self {
        Self::new(&format!("must be {expected}, found {}", value.describe()))
    }

    #[cold]
    fn within(self, name: &Value) -> Self {
        Self(self.0.map(|text| format!(".{}{text}", name.to_text().unwrap_or_default())))
    }

    fn throw(self, root: &str) -> Thrown {
        self.0.map_or(Thrown, |text| throw_type_error(&format!("{root}{text}")))
    }
}

impl Layout {
    fn new(members: Vec<Member>) -> Result<Self> {
        let template = Value::create_object()?;
        members.iter().for_each(|member| template.define_property(member.atom, Value::UNDEFINED));
        Ok(Self { members, template })
    }

    /// Creates an object without looking up a shape for each property.
    fn create_object(
        &self,
        mut get_value: impl FnMut(usize) -> CodecResult<Value>,
    ) -> CodecResult<Value> {
        let mut slots = core::ptr::null_mut();
        // SAFETY: the object has one undefined slot for each member, whose names are distinct. No script
        // can reach it before it is returned, so the slots do not move.
        unsafe {
            let raw = create_object_like(get_context(), self.template.as_raw(), &mut slots);
            let object = Value::from_raw(raw)?;
            for index in 0..self.members.len() {
                let value = get_value(index)?;
                slots.add(index).write(value.into_raw());
            }
            Ok(object)
        }
    }
}

fn write_varint(mut integer: u128, output: &mut Vec<u8>) {
    while integer >= 0x80 {
        output.push(integer as u8 | 0x80);
        integer >>= 7;
    }
    output.push(integer as u8);
}

fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> CodecResult<&'a [u8]> {
    input.split_off(..length).ok_or_else(|| CodecError::new("ends before its last byte"))
}

fn read_varint(input: &mut &[u8], bit_count: u32) -> CodecResult<u128> {
    let (mut integer, mut shift) = (0, 0);
    loop {
        let byte = take_bytes(input, 1)?[0];
        if shift + 7 > bit_count && byte >> (bit_count - shift) != 0 {
            return Err(CodecError::new(&format!("has more than {bit_count} bits")));
        }
        integer |= u128::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(integer);
        }
        shift += 7;
    }
}

fn read_flag(input: &mut &[u8]) -> CodecResult<bool> {
    match take_bytes(input, 1)? {
        [flag @ (0 | 1)] => Ok(*flag == 1),
        _ => Err(CodecError::new("must start with the byte 0 or 1")),
    }
}

fn read_sized<'a>(input: &mut &'a [u8]) -> CodecResult<&'a [u8]> {
    let length = read_varint(input, 32)? as usize;
    take_bytes(input, length)
}

fn write_sized(bytes: &[u8], output: &mut Vec<u8>) {
    write_varint(bytes.len() as u128, output);
    output.extend_from_slice(bytes);
}

impl Member {
    fn encode(&self, value: &Value, output: &mut Vec<u8>) -> CodecResult {
        self.value_type.encode(value, output).map_err(|error| error.within(&self.name))
    }

    fn decode(&self, input: &mut &[u8]) -> CodecResult<Value> {
        self.value_type.decode(input).map_err(|error| error.within(&self.name))
    }
}

impl Type {
    fn encode(&self, value: &Value, output: &mut Vec<u8>) -> CodecResult {
        let mismatch = |expected: &str| CodecError::from_mismatch(value, expected);
        // SAFETY: the value is live.
        let is_array = || unsafe { JS_IsArray(value.as_raw()) };
        match self {
            Self::Unit if value.is_nullish() => {}
            Self::Unit => return Err(mismatch("null")),
            Self::Bool if value.get_tag() == JS_TAG_BOOL => output.push(value.is_true().into()),
            Self::Bool => return Err(mismatch("a boolean")),
            &Self::Integer { is_signed, bit_count } => {
                let is_in_range = |&(is_negative, magnitude): &(bool, u128)| {
                    (is_signed || !is_negative)
                        && 128 - magnitude.leading_zeros() <= bit_count - u32::from(is_signed)
                };
                let (is_negative, magnitude) =
                    value.as_integer().filter(is_in_range).ok_or_else(|| {
                        mismatch(&format!(
                            "an integer of type {}{bit_count}",
                            if is_signed { 'i' } else { 'u' }
                        ))
                    })?;
                match (bit_count, is_signed) {
                    (8, _) => {
                        output.push(if is_negative { !magnitude as u8 } else { magnitude as u8 })
                    }
                    (_, true) => write_varint(magnitude << 1 | u128::from(is_negative), output),
                    (_, false) => write_varint(magnitude, output),
                }
            }
            Self::F32 => {
                let is_in_range = |number: &f64| (*number as f32).is_finite() == number.is_finite();
                let number = value.as_number().filter(is_in_range);
                let number = number.ok_or_else(|| mismatch("a number of type f32"))?;
                output.extend((number as f32).to_le_bytes());
            }
            Self::F64 => {
                output.extend(value.as_number().ok_or_else(|| mismatch("a number"))?.to_le_bytes())
            }
            Self::String => {
                let write = |bytes: &[u8]| {
                    str::from_utf8(bytes).map(|_| write_sized(bytes, output)).is_ok()
                };
                if !value.is_string() || !value.with_text(write)? {
                    return Err(mismatch("a string without lone surrogates"));
                }
            }
            Self::Bytes => {
                write_sized(value.as_bytes().ok_or_else(|| mismatch("a Uint8Array"))?, output)
            }
            Self::FixedBytes(length) => {
                let start = output.len();
                output.resize(start + length, 0);
                if !value.decode_hex(&mut output[start..]) {
                    return Err(mismatch(&format!("{} hexadecimal digits", 2 * length)));
                }
            }
            Self::Option(_) if value.is_nullish() => output.push(0),
            Self::Option(inner) => {
                output.push(1);
                inner.encode(value, output)?;
            }
            Self::List(item) if is_array() => {
                let length = value.get_length()?;
                write_varint(length.into(), output);
                for index in 0..length {
                    let result = item.encode(&value.get_element(index)?, output);
                    result.map_err(|error| error.within(&Value::from_number(index.into())))?;
                }
            }
            Self::List(_) => return Err(mismatch("an array")),
            Self::Tuple(members)
                if !is_array() || value.get_length()? as usize != members.len() =>
            {
                return Err(mismatch(&format!("an array of {} items", members.len())));
            }
            Self::Struct(_) | Self::Enum(..) if !value.is_object() => {
                return Err(mismatch("an object"));
            }
            Self::Tuple(members) | Self::Struct(Layout { members, .. }) => {
                for member in members {
                    member.encode(&value.get_by_atom(member.atom)?, output)?;
                }
            }
            Self::Enum(variants, Layout { members, .. }) => {
                let kind = value.get_by_atom(members[0].atom)?;
                // SAFETY: both values are live. A literal is the same string as the name, so that comes first.
                let is_equal = |variant: &Member| unsafe {
                    JS_IsStrictEqual(get_context(), variant.name.as_raw(), kind.as_raw())
                };
                let index =
                    (variants.iter().position(|variant| variant.name.as_raw() == kind.as_raw()))
                        .or_else(|| variants.iter().position(is_equal))
                        .ok_or_else(|| {
                            CodecError::from_mismatch(&kind, "the name of a variant")
                                .within(&members[0].name)
                        })?;
                write_varint(index as u128, output);
                variants[index].encode(&value.get_by_atom(members[1].atom)?, output)?;
            }
            Self::Converted { encoded_type, encode, .. } => {
                encoded_type.encode(&encode.call(core::slice::from_ref(value))?, output)?;
            }
        }
        Ok(())
    }

    fn decode(&self, input: &mut &[u8]) -> CodecResult<Value> {
        Ok(match self {
            Self::Unit => Value::NULL,
            Self::Bool => Value::from_bool(read_flag(input)?),
            &Self::Integer { is_signed, bit_count: 8 } => {
                let byte = take_bytes(input, 1)?[0];
                Value::from_number(if is_signed { (byte as i8).into() } else { byte.into() })
            }
            &Self::Integer { is_signed, bit_count } => {
                let bits = read_varint(input, bit_count)?;
                let (is_negative, magnitude) =
                    if is_signed { (bits & 1 == 1, bits >> 1) } else { (false, bits) };
                match (bit_count, f64::from(magnitude as u32)) {
                    (64.., _) => Value::from_integer(is_negative, magnitude),
                    (_, number) => {
                        Value::from_number(if is_negative { -1.0 - number } else { number })
                    }
                }
            }
            Self::F32 => Value::from_number(
                f32::from_le_bytes(take_bytes(input, 4)?.as_chunks().0[0]).into(),
            ),
            Self::F64 => {
                Value::from_number(f64::from_le_bytes(take_bytes(input, 8)?.as_chunks().0[0]))
            }
            Self::String => {
                let bytes = read_sized(input)?;
                str::from_utf8(bytes).map_err(|_| CodecError::new("is not UTF-8"))?;
                Value::from_text(bytes)?
            }
            Self::Bytes => Value::from_bytes(read_sized(input)?)?,
            Self::FixedBytes(length) => Value::from_hex_of(take_bytes(input, *length)?)?,
            Self::Option(inner) if read_flag(input)? => inner.decode(input)?,
            Self::Option(_) => Value::NULL,
            Self::List(item) => {
                let (length, list) = (read_varint(input, 32)? as u32, Value::create_array()?);
                if length as usize > input.len().max(MAX_EMPTY_ITEM_COUNT) {
                    return Err(CodecError::new(&format!("is too short for {length} items")));
                }
                for index in 0..length {
                    let within_list =
                        |error: CodecError| error.within(&Value::from_number(index.into()));
                    list.define_element(index, item.decode(input).map_err(within_list)?);
                }
                list
            }
            Self::Tuple(members) => {
                let list = Value::create_array()?;
                for (index, member) in (0..).zip(members) {
                    list.define_element(index, member.decode(input)?);
                }
                list
            }
            Self::Struct(layout) => {
                layout.create_object(|index| layout.members[index].decode(input))?
            }
            Self::Enum(variants, layout) => {
                let index = read_varint(input, 32)? as usize;
                let variant = variants.get(index);
                let variant =
                    variant.ok_or_else(|| CodecError::new(&format!("has no variant {index}")))?;
                layout.create_object(|index| match index {
                    0 => Ok(variant.name.clone()),
                    _ => variant.decode(input),
                })?
            }
            Self::Converted { encoded_type, decode, .. } => {
                decode.call(&[encoded_type.decode(input)?])?
            }
        })
    }
}

fn find_type(handle: &Value) -> Result<Rc<Type>> {
    // SAFETY: the opaque value of such an object is a reference from `create_handle`.
    unsafe {
        let pointer = JS_GetOpaque(handle.as_raw(), HANDLE_CLASS_ID.with(|id| *id)).cast::<Type>();
        if !pointer.is_null() {
            Rc::increment_strong_count(pointer);
            return Ok(Rc::from_raw(pointer));
        }
    }
    let index: usize = handle.to_unsigned("a type's handle")?;
    let found = TYPES.with(|types| types.get(index).cloned());
    found.ok_or_else(|| handle.throw_mismatch("a type's handle", "defined"))
}

/// Reads an array of `[name, handle]`.
fn read_members(pairs: &Value) -> Result<Vec<Member>> {
    let read_member = |index| {
        let pair = pairs.get_element(index)?;
        let name = pair.get_element(0)?;
        Ok(Member { atom: name.to_atom(), name, value_type: find_type(&pair.get_element(1)?)? })
    };
    (0..pairs.get_length()?).map(read_member).collect()
}

fn define_type(arguments: &[Value]) -> Result {
    let parameter = &arguments[1];
    let value_type = match arguments[0].to_text()?.as_str() {
        "unit" => Type::Unit,
        "bool" => Type::Bool,
        name @ ("u" | "i") => {
            Type::Integer { is_signed: name == "i", bit_count: parameter.to_unsigned("bits")? }
        }
        "f32" => Type::F32,
        "f64" => Type::F64,
        "string" => Type::String,
        "bytes" => Type::Bytes,
        "fixed_bytes" => Type::FixedBytes(parameter.to_unsigned::<u16>("length")?.into()),
        "option" => Type::Option(find_type(parameter)?),
        "list" => Type::List(find_type(parameter)?),
        "tuple" => Type::Tuple(read_members(parameter)?),
        "struct" => Type::Struct(Layout::new(read_members(parameter)?)?),
        "enum" => Type::Enum(read_members(parameter)?, Layout::new(read_members(&arguments[2])?)?),
        _ => Type::Converted {
            encoded_type: find_type(parameter)?,
            encode: arguments[2].clone(),
            decode: arguments[3].clone(),
        },
    };
    create_handle(Rc::new(value_type))
}

fn create_handle(value_type: Rc<Type>) -> Result {
    unsafe extern "C" fn free_type(_: *mut JSRuntime, handle: JSValue) {
        unsafe { drop(Rc::from_raw(JS_GetOpaque(handle, JS_GetClassID(handle)).cast::<Type>())) }
    }
    // SAFETY: the runtime is live, and the object takes the reference that `free_type` drops.
    unsafe {
        let class_id = HANDLE_CLASS_ID.with(|id| {
            if *id == 0 {
                let (runtime, class_name) = (JS_GetRuntime(get_context()), c"Type".as_ptr());
                let class =
                    JSClassDef { class_name, finalizer: Some(free_type), ..core::mem::zeroed() };
                JS_NewClass(runtime, JS_NewClassID(runtime, id), &class);
            }
            *id
        });
        if is_building() {
            TYPES.with(|types| types.push(value_type));
            return Ok(Value::from_number(TYPES.with(|types| types.len() - 1) as f64));
        }
        let handle = Value::from_raw(JS_NewObjectClass(get_context(), class_id))?;
        JS_SetOpaque(handle.as_raw(), Rc::into_raw(value_type).cast_mut().cast());
        Ok(handle)
    }
}

pub const FUNCTIONS: &[NativeFunction] = &[
    (c"defineType", 4, define_type),
    (c"encodeValue", 2, |arguments| {
        let mut output = Vec::with_capacity(160);
        let result = find_type(&arguments[0])?.encode(&arguments[1], &mut output);
        result.map_err(|error| error.throw("value"))?;
        Value::from_bytes(&output)
    }),
    (c"decodeValue", 2, |arguments| {
        let bytes = arguments[1].as_bytes();
        // A conversion runs JavaScript, which could resize the array.
        let bytes =
            bytes.ok_or_else(|| arguments[1].throw_mismatch("payload", "a Uint8Array"))?.to_vec();
        let mut input = &bytes[..];
        let value =
            find_type(&arguments[0])?.decode(&mut input).map_err(|error| error.throw("payload"))?;
        match input.len() {
            0 => Ok(value),
            count => Err(throw_type_error(&format!("payload has {count} bytes after its value"))),
        }
    }),
];
