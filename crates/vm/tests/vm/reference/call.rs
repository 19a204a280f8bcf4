//! One call of a portable module on wasmi.

use veract_protocol::{Body, Creator, Hash, Outcome, ProcessId, ShardId, Spawn, Status, Timer};
use wasmi::{Caller, Config, Engine, Error, Instance, Linker, Module, Store, TrapCode, Val};

use crate::harness::PARAMETERS;

#[derive(Clone, Default)]
pub struct MachineState {
    pub memory: Vec<u8>,
    pub globals: Vec<u64>,
}

#[derive(Default)]
pub struct CallData {
    /// The process, its slot and its spawn parameters.
    pub origin: Option<(ProcessId, u64, Spawn)>,
    pub context: Vec<u8>,
    pub payload: Vec<u8>,
    pub first_outbox_index: usize,
    pub timer: Option<Timer>,
    pub outbox: Vec<(ProcessId, Body)>,
    pub output: Vec<u8>,
    pub host_fuel: u64,
    pub failure: Option<Failure>,
    /// A handler that is an import has no calling instance to ask for it.
    pub memory: Option<wasmi::Memory>,
}

type Failure = (Status, Vec<u8>);
type HostCaller<'a> = Caller<'a, CallData>;

pub struct PortableModule {
    module: Module,
    linker: Linker<CallData>,
    pub initial_state: MachineState,
}

impl PortableModule {
    pub fn new(bytes: &[u8]) -> Self {
        // The engine's own stack limits must be above the injected one.
        let engine = Engine::new(
            Config::default().set_max_recursion_depth(1 << 14).set_max_stack_height(1 << 24),
        );
        let module = Module::new(&engine, veract_vm::rewrite_module(bytes).unwrap()).unwrap();
        let mut linker = build_linker(&engine).unwrap();
        // This host implements version 1 and `read_payload_prefix`. It stubs the other imports.
        for import in module.imports() {
            let (name, signature) = (import.name().to_owned(), import.ty().func().unwrap().clone());
            _ = linker.func_new("veract", import.name(), signature, move |_, _, _| {
                panic!("the reference host does not implement {name}")
            });
        }
        let mut store = Store::new(&engine, CallData::default());
        let instance = linker.instantiate_and_start(&mut store, &module).unwrap();
        Self { module, linker, initial_state: read_state(&mut store, instance) }
    }

    /// Leaves in `state` whatever the call wrote, even if it failed.
    pub fn run_call(
        &self,
        state: &mut MachineState,
        kind: u32,
        data: CallData,
    ) -> (Outcome, CallData) {
        let (limits, payload_length) =
            (data.origin.as_ref().unwrap().2.limits, data.payload.len() as u32);
        let mut store = Store::new(self.module.engine(), data);
        let instance = self.linker.instantiate_and_start(&mut store, &self.module).unwrap();
        write_state(&mut store, instance, state);
        store.data_mut().memory = instance.get_memory(&store, "memory");
        let declared_maximum = instance.get_memory(&store, "memory").unwrap().ty(&store).maximum();
        let max_page_count = declared_maximum.unwrap_or(u64::MAX).min(limits.memory_pages.into());
        let [fuel, stack, page_limit] = ["veract:fuel", "veract:stack", "veract:page_limit"]
            .map(|name| instance.get_global(&store, name).unwrap());
        fuel.set(&mut store, Val::I64(limits.fuel_per_message as i64)).unwrap();
        stack.set(&mut store, Val::I32(65_536)).unwrap();
        page_limit.set(&mut store, Val::I32(max_page_count as i32)).unwrap();

        let start =
            instance.get_typed_func::<(), ()>(&store, "veract:start").ok().filter(|_| kind == 0);
        let handle = instance.get_typed_func::<(u32, u32), ()>(&store, "veract_handle").unwrap();
        let result = start
            .map_or(Ok(()), |start| start.call(&mut store, ()))
            .and_then(|()| handle.call(&mut store, (kind, payload_length)));
        assert_ne!(
            result.as_ref().err().and_then(Error::as_trap_code),
            Some(TrapCode::StackOverflow)
        );
        assert_ne!(page_limit.get(&store).i32(), Some(-1));

        *state = read_state(&mut store, instance);
        let guest_fuel = limits.fuel_per_message as i64 - fuel.get(&store).i64().unwrap();
        let is_stack_exhausted = stack.get(&store).i32().unwrap() < 0;
        let mut data = store.into_data();
        let fuel_used = guest_fuel as u64 + data.host_fuel;
        let (status, output) = match data.failure.take() {
            _ if fuel_used > limits.fuel_per_message => (Status::OutOfFuel, Vec::new()),
            Some(failure) => failure,
            None if result.is_ok() => (Status::Success, data.output.clone()),
            None if is_stack_exhausted => (Status::StackOverflow, Vec::new()),
            None => (Status::Trapped, Vec::new()),
        };
        (
            Outcome {
                status,
                fuel_used: fuel_used.min(limits.fuel_per_message),
                output: output.into(),
            },
            data,
        )
    }
}

fn read_state(store: &mut Store<CallData>, instance: Instance) -> MachineState {
    let get_global = instance.get_typed_func::<u32, u64>(&*store, "veract:get_global").unwrap();
    MachineState {
        memory: instance.get_memory(&*store, "memory").unwrap().data(&*store).to_vec(),
        globals: (0..).map_while(|index| get_global.call(&mut *store, index).ok()).collect(),
    }
}

fn write_state(store: &mut Store<CallData>, instance: Instance, state: &MachineState) {
    let memory = instance.get_memory(&*store, "memory").unwrap();
    let missing_page_count = (state.memory.len() >> 16) as u64 - memory.size(&*store);
    memory.grow(&mut *store, missing_page_count).unwrap();
    memory.data_mut(&mut *store).copy_from_slice(&state.memory);
    let set_global =
        instance.get_typed_func::<(u32, u64), ()>(&*store, "veract:set_global").unwrap();
    for (index, bits) in (0..).zip(&state.globals) {
        set_global.call(&mut *store, (index, *bits)).unwrap();
    }
}

fn build_linker(engine: &Engine) -> Result<Linker<CallData>, Error> {
    let mut linker = Linker::new(engine);
    linker.func_wrap("veract", "read_context", |caller: HostCaller, pointer: u32| {
        run_host_call(caller, |memory, data| {
            get_range(memory, pointer, 80)?.copy_from_slice(&data.context);
            Ok(0)
        })
    })?;
    // This host defers no message.
    linker.func_wrap("veract", "read_delay", |caller: HostCaller, pointer: u32| {
        run_host_call(caller, |memory, _| {
            get_range(memory, pointer, 8)?.fill(0);
            Ok(0)
        })
    })?;
    linker.func_wrap("veract", "read_payload", |caller: HostCaller, pointer: u32| {
        run_host_call(caller, |memory, data| {
            get_range(memory, pointer, data.payload.len() as u32)?.copy_from_slice(&data.payload);
            Ok(data.payload.len() as u32)
        })
    })?;
    linker.func_wrap("veract", "read_payload_prefix", read_payload_prefix)?;
    linker.func_wrap("veract", "send", send_message)?;
    linker.func_wrap("veract", "spawn", spawn_process)?;
    linker.func_wrap("veract", "set_timer", |caller: HostCaller, wake_time: u64| {
        run_host_call(caller, |_, data| {
            let &(process, source_slot, _) = data.origin.as_ref().unwrap();
            data.timer = (wake_time != 0).then_some(Timer { process, source_slot, wake_time });
            Ok(0)
        })
    })?;
    linker.func_wrap(
        "veract",
        "write_output",
        |caller: HostCaller, pointer: u32, length: u32| {
            run_host_call(caller, |memory, data| {
                require_limit(data.output.len() + length as usize <= 1 << 20, "output too large")?;
                data.output.extend_from_slice(get_range(memory, pointer, length)?);
                Ok(length)
            })
        },
    )?;
    linker.func_wrap("veract", "abort", |caller: HostCaller, pointer: u32, length: u32| {
        run_host_call(caller, |memory, _| {
            Err((Status::Aborted, get_range(memory, pointer, length.min(4_096))?.to_vec()))
        })
    })?;
    Ok(linker)
}

fn read_payload_prefix(caller: HostCaller, pointer: u32, length: u32) -> Result<(), Error> {
    run_host_call(caller, |memory, data| {
        require_limit(length as usize <= data.payload.len(), "read beyond the payload")?;
        get_range(memory, pointer, length)?.copy_from_slice(&data.payload[..length as usize]);
        Ok(length)
    })
}

fn send_message(
    caller: HostCaller,
    target_pointer: u32,
    pointer: u32,
    length: u32,
) -> Result<(), Error> {
    run_host_call(caller, |memory, data| {
        require_outbox_capacity(data, length)?;
        let target = ProcessId(get_range(memory, target_pointer, 24)?.try_into().unwrap());
        let payload = get_range(memory, pointer, length)?.to_vec();
        require_limit(target.shard().0 < PARAMETERS.shard_count, "target shard out of range")?;
        data.outbox.push((target, Body::from_payload(payload)));
        Ok(length)
    })
}

fn spawn_process(
    caller: HostCaller,
    module_pointer: u32,
    shard: i32,
    pointer: u32,
    length: u32,
    id_pointer: u32,
) -> Result<(), Error> {
    run_host_call(caller, |memory, data| {
        require_outbox_capacity(data, length)?;
        let (process, slot, mut spawn) = data.origin.clone().unwrap();
        spawn.module = Hash(get_range(memory, module_pointer, 32)?.try_into().unwrap());
        let payload = get_range(memory, pointer, length)?.to_vec();
        require_limit(
            (-1..PARAMETERS.shard_count.into()).contains(&shard),
            "target shard out of range",
        )?;
        let shard = u16::try_from(shard).map_or(process.shard(), ShardId);
        let outbox_index = (data.first_outbox_index + data.outbox.len()) as u16;
        let child = spawn.derive_process_id(
            shard,
            Creator::Process { process, slot, outbox_index },
            &payload,
        );
        get_range(memory, id_pointer, 24)?.copy_from_slice(&child.0);
        data.outbox.push((child, Body::from_spawn(spawn, payload)));
        Ok(length)
    })
}

/// `function` returns the byte count to charge.
fn run_host_call(
    mut caller: HostCaller,
    function: impl FnOnce(&mut [u8], &mut CallData) -> Result<u32, Failure>,
) -> Result<(), Error> {
    let memory = caller.data().memory.unwrap();
    let (memory, data) = memory.data_and_store_mut(&mut caller);
    match function(memory, data) {
        Ok(byte_count) => data.host_fuel += 100 + u64::from(byte_count),
        Err(failure) => {
            data.failure = Some(failure);
            return Err(Error::new("host call failed"));
        }
    }
    Ok(())
}

fn get_range(memory: &mut [u8], pointer: u32, length: u32) -> Result<&mut [u8], Failure> {
    memory
        .get_mut(pointer as usize..pointer as usize + length as usize)
        .ok_or((Status::Trapped, Vec::new()))
}

fn require_limit(is_within_limit: bool, text: &str) -> Result<(), Failure> {
    if is_within_limit { Ok(()) } else { Err((Status::LimitExceeded, text.into())) }
}

fn require_outbox_capacity(data: &CallData, length: u32) -> Result<(), Failure> {
    let outbox_bytes: usize = data.outbox.iter().map(|(_, body)| body.payload.len()).sum();
    require_limit(length <= 1 << 20, "payload too large")?;
    require_limit(data.outbox.len() < 4_096, "too many messages in outbox")?;
    require_limit(outbox_bytes + length as usize <= 16 << 20, "outbox too large")
}
