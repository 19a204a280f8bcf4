//! What an upgrade must know about objects and functions, beyond what a script can see.
//!
//! In every unsafe block, the callee gets live values.

use alloc::vec::Vec;

use rquickjs_sys::{JS_GetClassID, JSValue};

use crate::graph::{read_elements, visit_contents};
use crate::host::NativeFunction;
use crate::internals::{
    defines_private_field, get_function_source, list_created_objects, list_module_metadata,
    list_properties, list_proxy_parts, list_templates, list_variables, visit_items,
};
use crate::stream::write_bytes;
use crate::value::{Result, Value, get_context};

/// A minifier's names are no longer than this.
const MAX_MINIFIED_NAME_BYTES: usize = 3;

pub fn build_array(values: impl IntoIterator<Item = Value>) -> Result {
    let array = Value::create_array()?;
    (0..).zip(values).for_each(|(index, value)| array.define_element(index, value));
    Ok(array)
}

/// Writes the source of `value`, if it is a function, without what a bundler chooses: white space,
/// short names, and the numbers at the end of names. Property names and strings stay.
pub fn write_source_outline(value: &Value) {
    let mut length = 0;
    let pointer = unsafe { get_function_source(value.as_raw(), &mut length) };
    let source =
        if length > 0 { unsafe { core::slice::from_raw_parts(pointer, length) } } else { &[] };
    let is_word = |byte: &u8| byte.is_ascii_alphanumeric() || b"_$".contains(byte);
    let (mut outline, mut previous_byte) = (Vec::with_capacity(source.len() + 1), 0);
    for token in source.chunk_by(|left, right| is_word(left) && is_word(right)) {
        let is_name =
            is_word(&token[0]) && !token[0].is_ascii_digit() && !b".\"'`".contains(&previous_byte);
        let suffix = token.iter().rev().take_while(|byte| byte.is_ascii_digit() || **byte == b'$');
        outline.extend_from_slice(match is_name {
            true if token.len() <= MAX_MINIFIED_NAME_BYTES => b"_",
            true => &token[..token.len() - suffix.count()],
            false => token.trim_ascii(),
        });
        previous_byte = token[token.len() - 1];
    }
    outline.push(0);
    write_bytes(&outline);
}

fn check_object(value: &Value) -> Result<JSValue> {
    if value.is_object() {
        Ok(value.as_raw())
    } else {
        Err(value.throw_mismatch("value", "an object"))
    }
}

pub const FUNCTIONS: &[NativeFunction] = &[
    (c"getClassId", 1, |arguments| {
        Ok(Value::from_number(unsafe { JS_GetClassID(arguments[0].as_raw()) }.into()))
    }),
    (c"definesPrivateField", 1, |arguments| {
        Ok(Value::from_number(
            u8::from(unsafe { defines_private_field(arguments[0].as_raw()) }).into(),
        ))
    }),
    (c"listProperties", 1, |arguments| {
        Value::from_raw(unsafe { list_properties(get_context(), check_object(&arguments[0])?) })
    }),
    (c"listItems", 1, |arguments| {
        let mut items = Vec::new();
        visit_contents(visit_items, check_object(&arguments[0])?, |item, _, _| {
            items.push(item.clone());
            Ok(())
        })?;
        build_array(items)
    }),
    (c"listProxyParts", 1, |arguments| {
        Value::from_raw(unsafe { list_proxy_parts(get_context(), arguments[0].as_raw()) })
    }),
    (c"listCreatedObjects", 1, |arguments| {
        Value::from_raw(unsafe { list_created_objects(get_context(), arguments[0].as_raw()) })
    }),
    (c"listVariables", 0, |_| Value::from_raw(unsafe { list_variables(get_context()) })),
    (c"listModuleMetadata", 0, |_| Value::from_raw(unsafe { list_module_metadata(get_context()) })),
    (c"listTemplates", 0, |_| Value::from_raw(unsafe { list_templates(get_context()) })),
    (c"findVersion1Omission", 1, |arguments| {
        let names =
            read_elements(&arguments[0])?.iter().map(Value::to_text).collect::<Result<_>>()?;
        let omission = veract_javascript_export_check::find_omission(names);
        omission.map_or(Ok(Value::UNDEFINED), |text| Value::from_text(text.as_bytes()))
    }),
    (c"listVersion1Functions", 0, |_| {
        let fields = veract_javascript_export_check::list_function_fields();
        let names = fields.iter().flatten().map(|name| Value::from_text(name.as_bytes()));
        build_array(names.collect::<Result<Vec<_>>>()?)
    }),
    (c"writeSourceOutline", 1, |arguments| {
        write_source_outline(&arguments[0]);
        Ok(Value::UNDEFINED)
    }),
];
