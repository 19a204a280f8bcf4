//! Owned JavaScript values, and conversions of the arguments of native functions.

use alloc::borrow::Cow;
use alloc::string::String;
use alloc::{format, vec};
use core::cell::UnsafeCell;
use core::ffi::CStr;
use core::mem::ManuallyDrop;
use core::ptr::null_mut;

use rquickjs_sys::*;

use crate::internals::{Limbs, create_bigint, read_bigint};

/// A mutable static of this single-threaded module.
pub struct Global<T>(UnsafeCell<T>);

// SAFETY: a process has one thread.
unsafe impl<T> Sync for Global<T> {}

impl<T> Global<T> {
    pub const fn new(value: T) -> Self {
        Self(UnsafeCell::new(value))
    }

    /// `access` must not run JavaScript, which could access this global again.
    pub fn with<R>(&self, access: impl FnOnce(&mut T) -> R) -> R {
        // SAFETY: no other reference exists, by the rule above.
        access(unsafe { &mut *self.0.get() })
    }
}

pub static CONTEXT: Global<*mut JSContext> = Global::new(null_mut());

pub fn get_context() -> *mut JSContext {
    CONTEXT.with(|context| *context)
}

/// The context holds a pending exception.
pub struct Thrown;

pub type Result<T = Value> = core::result::Result<T, Thrown>;

#[cold]
pub fn throw_type_error(message: &str) -> Thrown {
    let (length, text) = (message.len() as i32, message.as_ptr());
    // SAFETY: the format reads `length` bytes of `text`.
    unsafe { JS_ThrowTypeError(get_context(), c"%.*s".as_ptr(), length, text) };
    Thrown
}

/// One counted reference. Every unsafe block below passes live values of the only context.
#[repr(transparent)]
pub struct Value(JSValue);

impl Drop for Value {
    #[inline]
    fn drop(&mut self) {
        if unsafe { JS_VALUE_HAS_REF_COUNT(self.0) } {
            unsafe { JS_FreeValue(get_context(), self.0) }
        }
    }
}

impl Clone for Value {
    fn clone(&self) -> Self {
        Self(unsafe { JS_DupValue(get_context(), self.0) })
    }
}

impl Value {
    pub const UNDEFINED: Self = Self(JS_UNDEFINED);
    pub const NULL: Self = Self(JS_NULL);

    /// Takes the reference that a function of QuickJS returned.
    pub fn from_raw(raw: JSValue) -> Result {
        if unsafe { JS_IsException(raw) } { Err(Thrown) } else { Ok(Self(raw)) }
    }

    pub fn from_borrowed(raw: JSValue) -> Self {
        Self::clone(&ManuallyDrop::new(Self(raw)))
    }

    pub fn as_raw(&self) -> JSValue {
        self.0
    }

    pub fn into_raw(self) -> JSValue {
        ManuallyDrop::new(self).0
    }

    pub fn from_bool(value: bool) -> Self {
        Self(if value { JS_TRUE } else { JS_FALSE })
    }

    pub fn from_number(number: f64) -> Self {
        Self(unsafe { JS_NewNumber(get_context(), number) })
    }

    /// Returns the BigInt `magnitude`, or `-1 - magnitude` if `is_negative`.
    pub fn from_integer(is_negative: bool, magnitude: u128) -> Self {
        let sign = if is_negative { u32::MAX } else { 0 };
        if let Ok(magnitude) = i64::try_from(magnitude) {
            let integer = magnitude ^ i64::from(sign as i32);
            return Self(unsafe { JS_NewBigInt64(get_context(), integer) });
        }
        let get_limb = |index| magnitude.unbounded_shr(32 * index as u32) as u32 ^ sign;
        Self(unsafe { create_bigint(get_context(), &core::array::from_fn(get_limb)) })
    }

    /// `bytes` is UTF-8, in which a surrogate may stand alone.
    pub fn from_text(bytes: &[u8]) -> Result {
        let (pointer, length) = (bytes.as_ptr().cast(), bytes.len() as size_t);
        Self::from_raw(unsafe { JS_NewStringLen(get_context(), pointer, length) })
    }

    pub fn from_hex_of(bytes: &[u8]) -> Result {
        let mut buffer = [0; 64];
        match buffer.get_mut(..2 * bytes.len()) {
            Some(digits) => {
                _ = hex::encode_to_slice(bytes, digits);
                Self::from_text(digits)
            }
            None => Self::from_text(hex::encode(bytes).as_bytes()),
        }
    }

    pub fn from_bytes(bytes: &[u8]) -> Result {
        let length = bytes.len() as size_t;
        Self::from_raw(unsafe { JS_NewUint8ArrayCopy(get_context(), bytes.as_ptr(), length) })
    }

    /// Returns a `Uint8Array` whose bytes `fill` writes.
    pub fn build_bytes(length: usize, fill: impl FnOnce(*mut u8)) -> Result {
        let mut bytes = vec![0; length];
        fill(bytes.as_mut_ptr());
        Self::from_bytes(&bytes)
    }

    pub fn create_object() -> Result {
        Self::from_raw(unsafe { JS_NewObject(get_context()) })
    }

    pub fn create_array() -> Result {
        Self::from_raw(unsafe { JS_NewArray(get_context()) })
    }

    pub fn take_exception() -> Self {
        Self(unsafe { JS_GetException(get_context()) })
    }

    pub fn get_tag(&self) -> i32 {
        unsafe { JS_VALUE_GET_NORM_TAG(self.0) }
    }

    pub fn is_nullish(&self) -> bool {
        matches!(self.get_tag(), JS_TAG_NULL | JS_TAG_UNDEFINED)
    }

    pub fn is_object(&self) -> bool {
        self.get_tag() == JS_TAG_OBJECT
    }

    pub fn is_string(&self) -> bool {
        matches!(self.get_tag(), JS_TAG_STRING | JS_TAG_STRING_ROPE)
    }

    pub fn is_true(&self) -> bool {
        self.0 == JS_TRUE
    }

    pub fn as_number(&self) -> Option<f64> {
        match self.get_tag() {
            JS_TAG_INT => Some(unsafe { JS_VALUE_GET_INT(self.0) }.into()),
            JS_TAG_FLOAT64 => Some(unsafe { JS_VALUE_GET_FLOAT64(self.0) }),
            _ => None,
        }
    }

    /// Returns the arguments of [`Self::from_integer`], for a BigInt or a safe integer.
    pub fn as_integer(&self) -> Option<(bool, u128)> {
        const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;
        if let Some(number) = self.as_number() {
            let integer = number as i64;
            let is_exact = integer as f64 == number && integer.unsigned_abs() <= MAX_SAFE_INTEGER;
            return is_exact.then_some((integer < 0, (integer ^ (integer >> 63)) as u128));
        }
        let mut limbs = Limbs::default();
        let is_bigint = matches!(self.get_tag(), JS_TAG_BIG_INT | JS_TAG_SHORT_BIG_INT);
        if !is_bigint || !unsafe { read_bigint(self.0, &mut limbs) } {
            return None;
        }
        let [low_limbs @ .., sign] = limbs;
        let limbs = low_limbs.iter().rev();
        let magnitude = limbs.fold(0, |sum, limb| sum << 32 | u128::from(limb ^ sign));
        matches!(sign, 0 | u32::MAX).then_some((sign != 0, magnitude))
    }

    pub fn to_unsigned<T: TryFrom<u128>>(&self, name: &str) -> Result<T> {
        let magnitude = self.as_integer().filter(|(is_negative, _)| !is_negative);
        let integer = magnitude.and_then(|(_, magnitude)| magnitude.try_into().ok());
        integer.ok_or_else(|| {
            self.throw_mismatch(name, &format!("an unsigned {}-bit integer", 8 * size_of::<T>()))
        })
    }

    /// Converts the value to a string, and passes on its bytes as [`Self::from_text`] reads them.
    pub fn with_text<R>(&self, consume: impl FnOnce(&[u8]) -> R) -> Result<R> {
        let mut length = 0;
        let pointer = unsafe { JS_ToCStringLen2(get_context(), &mut length, self.0, false) };
        if pointer.is_null() {
            return Err(Thrown);
        }
        let result =
            consume(unsafe { core::slice::from_raw_parts(pointer.cast(), length as usize) });
        unsafe { JS_FreeCString(get_context(), pointer) };
        Ok(result)
    }

    pub fn to_text(&self) -> Result<String> {
        self.with_text(|bytes| String::from_utf8_lossy(bytes).into_owned())
    }

    /// Returns the bytes of a `Uint8Array`. They are valid until JavaScript runs.
    pub fn as_bytes(&self) -> Option<&[u8]> {
        if unsafe { JS_GetTypedArrayType(self.0) } != JSTypedArrayEnum_JS_TYPED_ARRAY_UINT8 as i32 {
            return None;
        }
        let mut length = 0;
        let pointer = unsafe { JS_GetUint8Array(get_context(), &mut length, self.0) };
        (!pointer.is_null())
            .then(|| unsafe { core::slice::from_raw_parts(pointer, length as usize) })
    }

    /// Passes on a `Uint8Array`, or a string as `TextEncoder` encodes it.
    pub fn with_data<R>(&self, name: &str, consume: impl FnOnce(&[u8]) -> R) -> Result<R> {
        if self.is_string() {
            return self.with_text(|bytes| consume(&replace_surrogates(bytes)));
        }
        let bytes = self.as_bytes();
        bytes.map(consume).ok_or_else(|| self.throw_mismatch(name, "a string or a Uint8Array"))
    }

    /// Fills `bytes` from a string of exactly that many bytes in hexadecimal.
    pub fn decode_hex(&self, bytes: &mut [u8]) -> bool {
        let decode = |digits: &[u8]| hex::decode_to_slice(digits, bytes).is_ok();
        self.is_string() && self.with_text(decode).unwrap_or(false)
    }

    pub fn to_id<const LENGTH: usize>(&self, name: &str) -> Result<[u8; LENGTH]> {
        let mut id = [0; LENGTH];
        match self.decode_hex(&mut id) {
            true => Ok(id),
            false => Err(self.throw_mismatch(name, &format!("{} hexadecimal digits", 2 * LENGTH))),
        }
    }

    pub fn get_property(&self, name: &CStr) -> Result {
        Self::from_raw(unsafe { JS_GetPropertyStr(get_context(), self.0, name.as_ptr()) })
    }

    pub fn get_by_atom(&self, atom: JSAtom) -> Result {
        Self::from_raw(unsafe { JS_GetProperty(get_context(), self.0, atom) })
    }

    pub fn get_element(&self, index: u32) -> Result {
        Self::from_raw(unsafe { JS_GetPropertyUint32(get_context(), self.0, index) })
    }

    pub fn get_length(&self) -> Result<u32> {
        self.get_property(c"length")?.to_unsigned("length")
    }

    pub fn define_property(&self, atom: JSAtom, value: Self) {
        let flags = JS_PROP_C_W_E as i32;
        unsafe { JS_DefinePropertyValue(get_context(), self.0, atom, value.into_raw(), flags) };
    }

    pub fn define_element(&self, index: u32, value: Self) {
        let (value, flags) = (value.into_raw(), JS_PROP_C_W_E as i32);
        unsafe { JS_DefinePropertyValueUint32(get_context(), self.0, index, value, flags) };
    }

    /// Returns a counted reference.
    pub fn to_atom(&self) -> JSAtom {
        unsafe { JS_ValueToAtom(get_context(), self.0) }
    }

    pub fn call(&self, arguments: &[Self]) -> Result {
        self.call_method(&Self::UNDEFINED, arguments)
    }

    pub fn call_method(&self, receiver: &Self, arguments: &[Self]) -> Result {
        let (count, pointer) = (arguments.len() as i32, arguments.as_ptr().cast_mut().cast());
        Self::from_raw(unsafe { JS_Call(get_context(), self.0, receiver.0, count, pointer) })
    }

    /// Returns a short description for an error message. It runs no JavaScript.
    pub fn describe(&self) -> String {
        match self.get_tag() {
            JS_TAG_OBJECT => "an object".into(),
            JS_TAG_SYMBOL => "a symbol".into(),
            _ if self.is_string() => format!("\"{:.80}\"", self.to_text().unwrap_or_default()),
            _ => format!("{:.80}", self.to_text().unwrap_or_default()),
        }
    }

    #[cold]
    pub fn throw_mismatch(&self, name: &str, expected: &str) -> Thrown {
        throw_type_error(&format!("{name} must be {expected}, found {}", self.describe()))
    }
}

/// Replaces each lone surrogate by U+FFFD, which has the same length.
fn replace_surrogates(bytes: &[u8]) -> Cow<'_, [u8]> {
    let (mut bytes, mut start) = (Cow::Borrowed(bytes), 0);
    while let Err(error) = str::from_utf8(&bytes[start..]) {
        start += error.valid_up_to();
        bytes.to_mut()[start..start + 3].copy_from_slice("\u{fffd}".as_bytes());
    }
    bytes
}
