//! Evaluates the files of a program while its module is built.
//!
//! In every unsafe block, QuickJS gets live values and strings that end with a zero.

use alloc::vec::Vec;
use core::ffi::{CStr, c_char, c_void};
use core::ptr::null_mut;

use rquickjs_sys::*;

use crate::internals::retain_source_file;
use crate::value::{Global, Result, Value, get_context, throw_type_error};

/// `{ [path]: { code, imports: { [specifier]: path } } }`. It is undefined after the build.
static FILES: Global<Value> = Global::new(Value::UNDEFINED);

fn find_file(path: &CStr) -> Result {
    let files = FILES.with(|files| files.clone());
    if files.is_nullish() {
        return Err(throw_type_error("a process cannot import a module after its build"));
    }
    files.get_property(path)
}

fn evaluate_file(path: &CStr, flags: u32) -> Result {
    // The string of `with_text` ends with a zero, as `JS_Eval` requires.
    let evaluate = |code: &[u8]| unsafe {
        let flags = (JS_EVAL_TYPE_MODULE | flags) as i32;
        let text = match path.to_bytes().starts_with(b"veract:") {
            true => code.as_ptr(),
            false => retain_source_file(get_context(), code.as_ptr(), code.len()),
        };
        JS_Eval(get_context(), text.cast(), code.len() as size_t, path.as_ptr(), flags)
    };
    let file = find_file(path)?;
    let code = file.get_property(c"code")?;
    // Later files reuse the text's memory, which keeps the image small.
    unsafe { JS_SetPropertyStr(get_context(), file.as_raw(), c"code".as_ptr(), JS_UNDEFINED) };
    Value::from_raw(code.with_text(evaluate)?)
}

unsafe extern "C" fn resolve_specifier(
    context: *mut JSContext,
    importer: *const c_char,
    specifier: *const c_char,
    _: *mut c_void,
) -> *mut c_char {
    let resolve = || unsafe {
        let imports = find_file(CStr::from_ptr(importer))?.get_property(c"imports")?;
        let path = imports.get_property(CStr::from_ptr(specifier))?;
        if !path.is_string() {
            return Err(throw_type_error("a process can import only with an import declaration"));
        }
        path.with_text(|path| js_strndup(context, path.as_ptr().cast(), path.len() as size_t))
    };
    resolve().unwrap_or(null_mut())
}

unsafe extern "C" fn load_module(
    _: *mut JSContext,
    path: *const c_char,
    _: *mut c_void,
) -> *mut JSModuleDef {
    let module = evaluate_file(unsafe { CStr::from_ptr(path) }, JS_EVAL_FLAG_COMPILE_ONLY);
    module.map_or(null_mut(), |module| unsafe { JS_VALUE_GET_PTR(module.as_raw()) }.cast())
}

/// Starts to evaluate the runtime's main module, which imports the others from `files_json`.
pub fn evaluate_files(mut files_json: Vec<u8>) -> Result {
    let length = files_json.len() as size_t;
    files_json.push(0);
    let files = Value::from_raw(unsafe {
        let runtime = JS_GetRuntime(get_context());
        JS_SetModuleLoaderFunc(runtime, Some(resolve_specifier), Some(load_module), null_mut());
        JS_ParseJSON(get_context(), files_json.as_ptr().cast(), length, c"files".as_ptr())
    })?;
    drop(files_json);
    FILES.with(|current| *current = files);
    let result = evaluate_file(c"veract:main.js", 0);
    FILES.with(|files| *files = Value::UNDEFINED);
    result
}
