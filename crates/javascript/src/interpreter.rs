//! Runs the parser and the engine in a build. An interpreter finishes that sooner than a compiler would
//! have compiled them.

use wasmi::{
    Caller, Config, Engine, Extern, Linker, Module, OperatorCost, Store, StoreLimits,
    StoreLimitsBuilder, TrapCode,
};

const MAX_MEMORY_BYTES: usize = 256 << 20;
/// 10 to 20 s of the interpreter, which is enough for a module of the maximum size.
/// A call, a loop's iteration and a branch of an `if` each cost 1.
const MAX_FUEL: u64 = 1_000_000_000;
const MAX_CALL_DEPTH: usize = 1 << 14;

struct BuildState {
    payload: Vec<u8>,
    output: Vec<u8>,
    limits: StoreLimits,
}

/// Returns the `length` bytes at `pointer` of the guest's memory, and the host's state.
fn access_memory<'a>(
    caller: &'a mut Caller<BuildState>,
    pointer: u32,
    length: usize,
) -> Result<(&'a mut [u8], &'a mut BuildState), wasmi::Error> {
    let memory = caller.get_export("memory").and_then(Extern::into_memory);
    let (bytes, state) = memory.expect("the module exports its memory").data_and_store_mut(caller);
    let range = bytes.get_mut(pointer as usize..pointer as usize + length);
    Ok((range.ok_or(TrapCode::MemoryOutOfBounds)?, state))
}

fn define_imports(linker: &mut Linker<BuildState>, module: &Module) -> Result<(), wasmi::Error> {
    for import in module.imports() {
        let function_type = import.ty().func().expect("the module imports only functions").clone();
        linker.func_new(import.module(), import.name(), function_type, |_, _, _| {
            Err(wasmi::Error::new("top-level code cannot call the host"))
        })?;
    }
    linker.allow_shadowing(true);
    linker.func_wrap(
        "veract",
        "read_payload",
        |mut caller: Caller<BuildState>, pointer: u32| {
            let length = caller.data().payload.len();
            access_memory(&mut caller, pointer, length)
                .map(|(bytes, state)| bytes.copy_from_slice(&state.payload))
        },
    )?;
    linker.func_wrap(
        "veract",
        "write_output",
        |mut caller: Caller<BuildState>, pointer: u32, length: u32| {
            access_memory(&mut caller, pointer, length as usize)
                .map(|(bytes, state)| state.output = bytes.to_vec())
        },
    )?;
    linker.func_wrap(
        "veract",
        "abort",
        |mut caller: Caller<BuildState>, pointer: u32, length: u32| {
            let (text, _) = access_memory(&mut caller, pointer, length as usize)?;
            Err::<(), _>(wasmi::Error::new(String::from_utf8_lossy(text)))
        },
    )?;
    Ok(())
}

/// Returns the memory and the output of `module` after its `veract_build`, or the text of its failure.
pub fn run_build(module: &[u8], payload: Vec<u8>) -> Result<(Vec<u8>, Vec<u8>), String> {
    call_build(module, payload).map_err(|error| match error.as_trap_code() {
        Some(TrapCode::OutOfFuel) => {
            "the top-level code does not finish, or the program is too large".to_owned()
        }
        Some(TrapCode::StackOverflow | TrapCode::MemoryOutOfBounds) => {
            "the code is nested too deeply".to_owned()
        }
        _ => error.to_string(),
    })
}

fn call_build(module: &[u8], payload: Vec<u8>) -> Result<(Vec<u8>, Vec<u8>), wasmi::Error> {
    // The interpreter charges a loop's whole body in advance. With a cost for each operator, every
    // instruction of a script would pay for all cases of the engine's dispatch loop.
    // SAFETY: each field is a `u8`.
    #[allow(unsafe_code)]
    let free_operators = unsafe { std::mem::zeroed::<OperatorCost>() };
    let mut config = Config::default();
    config
        .consume_fuel(true)
        .operator_cost(free_operators)
        .set_max_recursion_depth(MAX_CALL_DEPTH)
        .set_max_stack_height(MAX_MEMORY_BYTES);
    let engine = Engine::new(&config);
    let (module, mut linker) = (Module::new(&engine, module)?, Linker::new(&engine));
    define_imports(&mut linker, &module)?;
    let payload_length = payload.len() as u32;
    let limits = StoreLimitsBuilder::new().memory_size(MAX_MEMORY_BYTES).build();
    let mut store = Store::new(&engine, BuildState { payload, output: Vec::new(), limits });
    store.limiter(|state| &mut state.limits);
    store.set_fuel(MAX_FUEL)?;
    let instance = linker.instantiate_and_start(&mut store, &module)?;
    instance.get_typed_func::<u32, ()>(&store, "veract_build")?.call(&mut store, payload_length)?;
    let memory = instance.get_memory(&store, "memory").expect("the module exports its memory");
    Ok((memory.data(&store).to_vec(), store.into_data().output))
}
