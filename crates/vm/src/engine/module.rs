//! Engine configuration and compiled modules.

use std::collections::HashMap;
use std::num::NonZero;
use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::SmallVec;
use veract_protocol::{Hash, Spawn};
use wasmtime::{Config, Engine, Linker, Module, OptLevel, Strategy};

use super::code_cache::{CodeCache, SharedCode, Template};
use super::compile_plan::{CompileClass, run_compilation};
use super::imports::{StoreData, define_imports};
use super::stack::MAX_GUEST_STACK_BYTES;
use crate::error::{HostError, LoadError};
use crate::limits::STACK_UNIT_LIMIT;
use crate::memory::{CHUNK_BYTES, Chunk};
use crate::rewrite::{ModuleInfo, Target, analyze_module, encode_module};
use crate::script_source::refuses_script_fields;
use crate::trace::{ModuleTracer, TraceBuffer};

/// The bits of a guest's mutable globals, in index order.
pub type Globals = SmallVec<[u64; 2]>;

/// A pointer, and the function reference that it points to.
const BYTES_PER_TABLE_ELEMENT: usize = 40;

/// A module's memory right after instantiation: its data segments, and zeros elsewhere.
#[derive(Default)]
pub struct MemoryImage {
    chunks: HashMap<usize, Box<Chunk>, foldhash::fast::RandomState>,
}

impl MemoryImage {
    fn from_segments(segments: &[(usize, &[u8])]) -> Self {
        let mut image = Self::default();
        for &(mut address, mut bytes) in segments {
            while !bytes.is_empty() {
                let chunk = image.chunks.entry(address / CHUNK_BYTES);
                let chunk = chunk.or_insert_with(|| Box::new([0; CHUNK_BYTES]));
                let destination = &mut chunk[address % CHUNK_BYTES..];
                let length = destination.len().min(bytes.len());
                destination[..length].copy_from_slice(&bytes[..length]);
                (address, bytes) = (address + length, &bytes[length..]);
            }
        }
        image
    }

    pub fn get_chunk(&self, chunk_index: usize) -> &Chunk {
        self.chunks.get(&chunk_index).map_or(&[0; CHUNK_BYTES], |chunk| chunk)
    }

    pub fn get_byte_count(&self) -> usize {
        self.chunks.len() * CHUNK_BYTES
    }

    /// Writes the image into zeroed `memory` of at least the module's initial size.
    pub fn write_to(&self, memory: &mut [Chunk]) {
        for (chunk_index, chunk) in &self.chunks {
            memory[*chunk_index] = **chunk;
        }
    }
}

/// A validated, rewritten and compiled module.
pub struct CompiledModule {
    pub code: Arc<SharedCode>,
    pub image: MemoryImage,
    pub initial_globals: Globals,
    pub initial_page_count: u32,
    max_page_count: u32,
    /// The memory that the table takes in each instance once all its elements were called.
    pub table_bytes: usize,
    pub tracer: Option<ModuleTracer>,
    /// The interface description. It is empty if the module has none.
    pub interface_section: Box<[u8]>,
    /// Whether the module declares that an upgrade loses none of its values.
    pub is_marked: bool,
    pub refuses_script_fields: bool,
}

impl CompiledModule {
    /// Returns the size of the machine code, the memory image and the interface description.
    pub fn get_byte_count(&self) -> usize {
        let code = self.code.get_template().module().image_range();
        code.end.addr() - code.start.addr()
            + self.image.get_byte_count()
            + self.interface_section.len()
    }

    /// Returns the page count that a process with the parameters `spawn` may reach.
    pub fn get_page_limit(&self, spawn: &Spawn) -> u32 {
        self.max_page_count.min(spawn.limits.memory_pages)
    }
}

/// Compiles modules with Cranelift, or with Winch if that could be too expensive.
pub struct Compiler {
    optimizing_linker: Linker<StoreData>,
    baseline_linker: Linker<StoreData>,
    /// Off, because the code runs slower. On, compilation is faster (journal/decisions/module-profile.md).
    pub is_baseline_only: bool,
    /// Whether a slow module runs as baseline code until its optimized code is ready. It is off for
    /// callers that need one kind of code, such as tests (journal/decisions/javascript-engine.md).
    pub is_tiered: bool,
    code_cache: CodeCache,
    /// If present, modules are traced into it.
    pub trace_buffer: Option<Arc<Mutex<TraceBuffer>>>,
}

impl Compiler {
    pub fn new(is_tracing: bool) -> Result<Self, HostError> {
        Ok(Self {
            optimizing_linker: build_linker(Strategy::Cranelift, is_tracing)?,
            baseline_linker: build_linker(Strategy::Winch, is_tracing)?,
            is_baseline_only: false,
            is_tiered: false,
            code_cache: CodeCache::default(),
            trace_buffer: is_tracing.then(Arc::default),
        })
    }

    pub fn compile_module(&self, hash: Hash, bytes: &[u8]) -> Result<CompiledModule, LoadError> {
        let mut info = analyze_module(bytes)?;
        let tracer = (self.trace_buffer.clone())
            .map(|buffer| ModuleTracer::attach(hash, bytes, &mut info, buffer));
        let code =
            self.code_cache.get_or_compile(&info, |code| self.compile_code(hash, &info, code))?;
        let interface_section = veract_interface::Interface::find_section(bytes).ok().flatten();
        Ok(CompiledModule {
            interface_section: interface_section.unwrap_or_default().into(),
            is_marked: info.is_marked,
            refuses_script_fields: refuses_script_fields(bytes),
            code,
            image: MemoryImage::from_segments(&info.data_segments),
            initial_globals: info
                .mutable_globals
                .iter()
                .map(|global| global.initial_bits)
                .collect(),
            initial_page_count: info.initial_page_count,
            max_page_count: info.max_page_count,
            table_bytes: info.get_table_size() as usize * BYTES_PER_TABLE_ELEMENT,
            tracer,
        })
    }

    fn compile_code(
        &self,
        hash: Hash,
        info: &ModuleInfo,
        code: &Arc<SharedCode>,
    ) -> Result<Template, HostError> {
        let class = CompileClass::from_module(info);
        // The class does not price the instrumentation of a traced module.
        let is_expensive = class == CompileClass::Baseline
            || (class == CompileClass::Slow && self.trace_buffer.is_some());
        let is_baseline = self.is_baseline_only || is_expensive;
        let is_tiered = self.is_tiered && class == CompileClass::Slow && !is_baseline;
        let linker =
            if is_baseline || is_tiered { &self.baseline_linker } else { &self.optimizing_linker };
        let compile = || {
            let rewritten = encode_module(info, Target::NodeLocal)?;
            Ok((compile_template(linker, &rewritten)?, rewritten))
        };
        let describe_failure = move |error: wasmtime::Error| HostError::CompilationFailed {
            module: hash,
            reason: format!("{error:#}"),
        };
        let (template, rewritten) = run_compilation(class, compile)?.map_err(describe_failure)?;
        if is_tiered {
            let linker = self.optimizing_linker.clone();
            code.optimize_later(move || {
                run_compilation(class, || compile_template(&linker, &rewritten))?
                    .map_err(describe_failure)
            });
        }
        Ok(template)
    }
}

fn compile_template(linker: &Linker<StoreData>, rewritten: &[u8]) -> wasmtime::Result<Template> {
    linker.instantiate_pre(&compile_binary(linker.engine(), rewritten)?)
}

/// Compiles with a temporary copy of `engine`, because an engine keeps the buffers of its largest
/// compilations until it is dropped.
#[allow(unsafe_code)]
fn compile_binary(engine: &Engine, bytes: &[u8]) -> wasmtime::Result<Module> {
    let artifact = Engine::new(engine.config())?.precompile_module(bytes)?;
    // SAFETY: `artifact` is the unchanged output of `precompile_module` with the same configuration.
    unsafe { Module::deserialize(engine, artifact) }
}

fn build_linker(strategy: Strategy, is_tracing: bool) -> Result<Linker<StoreData>, HostError> {
    let mut config = Config::new();
    config.strategy(strategy);
    // A memory never moves and its whole 32-bit address range is reserved, so the engine checks
    // accesses by page protection alone. `GuestMemory` depends on this.
    config.memory_reservation(1 << 32).memory_may_move(false).signals_based_traps(true);
    config.max_wasm_stack(MAX_GUEST_STACK_BYTES).async_stack_size(MAX_GUEST_STACK_BYTES);
    // Backtraces are not part of a result, and capturing them makes traps slow.
    let max_frame_count = NonZero::new(STACK_UNIT_LIMIT as usize).filter(|_| is_tracing);
    config.wasm_backtrace_max_frames(max_frame_count).generate_address_map(false);
    // Guests arrive optimized. Cranelift's own optimizer gains little on them, and can make
    // compile time quadratic in ways that validation cannot see (journal/decisions/vm-rewrite.md).
    config.cranelift_opt_level(OptLevel::None);
    let mut linker = Linker::new(&Engine::new(&config)?);
    define_imports(&mut linker)?;
    Ok(linker)
}
