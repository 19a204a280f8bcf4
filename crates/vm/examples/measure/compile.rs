//! Compile time and peak memory of the function shapes that are expensive for some compiler.
//!
//! Each module is the largest of its class, and is compiled in a new process so that the peak is its
//! own. A second argument names a directory for the rewritten uploads, to compile on other engines.

use std::io::{Read, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use veract_vm::{CompileClass, Vm, classify_module, rewrite_module, validate_module};

use crate::measure_time;
use crate::shapes::{SHAPES, Shape, build_repeated_module, find_largest_count};

const CHILD_VARIABLE: &str = "VERACT_MEASURE_STDIN_MODULE";

/// Whether a module is in a class.
type Filter = fn(&[u8]) -> bool;

pub fn measure_compilation(vm: &Vm) {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        return compile_standard_input(vm);
    }
    let is_upload: Filter = |module| validate_module(module).is_ok();
    let filters: [(&str, Filter); 4] = [
        ("quick", |module| classify_module(module) == Ok(CompileClass::Quick)),
        ("Cranelift", |module| {
            classify_module(module).is_ok_and(|class| class != CompileClass::Baseline)
        }),
        ("upload", is_upload),
        ("stored", |module| classify_module(module).is_ok()),
    ];
    for (label, filter) in filters {
        for (name, shape) in SHAPES {
            let (duration, peak_mib) = compile_in_child(&build_largest_module(shape, filter));
            println!("{label:<12}{name:<32}{duration:>8.2} s{peak_mib:>8} MiB");
        }
    }
    if let Some(directory) = std::env::args().nth(2) {
        for (name, shape) in SHAPES {
            let module = rewrite_module(&build_largest_module(shape, is_upload)).unwrap();
            std::fs::write(Path::new(&directory).join(format!("{name}.wasm")), module).unwrap();
        }
    }
}

/// Returns as many functions of the largest size as `filter` accepts.
fn build_largest_module(shape: Shape, filter: Filter) -> Vec<u8> {
    let body = shape(find_largest_count(|count| filter(&build_repeated_module(&shape(count), 1))));
    let function_count = find_largest_count(|count| filter(&build_repeated_module(&body, count)));
    build_repeated_module(&body, function_count)
}

/// Returns the seconds and the peak MiB.
fn compile_in_child(module: &[u8]) -> (f64, u64) {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("compile").env(CHILD_VARIABLE, "1").stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().unwrap();
    child.stdin.take().unwrap().write_all(module).unwrap();
    serde_json::from_slice(&child.wait_with_output().unwrap().stdout).unwrap()
}

fn compile_standard_input(vm: &Vm) {
    let mut module = Vec::new();
    std::io::stdin().read_to_end(&mut module).unwrap();
    let (_, duration) = measure_time(|| vm.load_module(&module).unwrap());
    println!("[{}, {}]", duration.as_secs_f64(), crate::shapes::read_peak_mib());
}
