//! One Wasmtime instance, which serves any process of its module.

use std::sync::Arc;

use veract_protocol::{Hash, Status};
use wasmtime::{AsContextMut, Extern, Func, Global, Memory, Ref, Store, Trap, TypedFunc};

use super::cards;
use super::guest_memory::GuestMemory;
use super::imports::{StoreData, record_hook_event, resize_guest_memory};
use super::module::CompiledModule;
use super::stack::run_on_guest_stack;
use super::view::MemoryView;
use crate::error::HostError;
use crate::exports;
use crate::host::Transaction;
use crate::limits::PAGE_BYTES;
use crate::memory::{CHUNKS_PER_PAGE, Chunk, SparseMemory, Version};
use crate::packed::ProcessMemory;
use crate::process::GuestState;
use crate::rewrite::{node_local, tracing};
use crate::trace::CallLimits;

/// The widest store, and so a bound of how far one extends into the next chunk.
const MAX_STORE_BYTES: usize = 8;

/// The calling order is [`Instance::load_state`], [`Instance::run_transaction`], then
/// [`Instance::commit_writes`] or [`Instance::roll_back_writes`]. After an error the contents of the
/// memory are unknown, and the caller drops the instance.
pub struct Instance {
    pub module_hash: Hash,
    module: Arc<CompiledModule>,
    /// [`super::code_cache::SharedCode::is_optimized_later`] when the instance was created.
    is_optimized_later: bool,
    store: Store<StoreData>,
    enter: TypedFunc<(u32, u32, i64, u32, u32), i64>,
    control_memory: Memory,
    fuel_global: Global,
    stack_global: Global,
    view: MemoryView,
    /// The chunks that the last transaction marked, in ascending order.
    dirty_chunks: Vec<usize>,
}

impl Instance {
    pub fn new(
        module_hash: Hash,
        module: Arc<CompiledModule>,
        max_memory_bytes: usize,
    ) -> Result<Self, HostError> {
        // In this order, optimized code that arrives in between costs only one more instance.
        let (is_optimized_later, template) =
            (module.code.is_optimized_later(), module.code.get_template());
        let mut store = Store::new(template.module().engine(), StoreData::default());
        let instance = template.instantiate(&mut store)?;
        let enter = instance.get_typed_func(&mut store, node_local::ENTER_EXPORT)?;
        let names = [
            exports::MEMORY,
            node_local::CONTROL_MEMORY_EXPORT,
            node_local::RESIZE_TABLE_EXPORT,
            exports::FUEL,
            exports::STACK,
        ];
        let [
            Some(Extern::Memory(memory)),
            Some(Extern::Memory(control_memory)),
            Some(Extern::Table(resize_table)),
            Some(Extern::Global(fuel_global)),
            Some(Extern::Global(stack_global)),
        ] = names.map(|name| instance.get_export(&mut store, name))
        else {
            unreachable!("the rewrite adds the exports {names:?}");
        };
        let resize_function = Func::wrap(&mut store, resize_guest_memory);
        resize_table.set(&mut store, 0, Ref::Func(Some(resize_function)))?;
        if module.tracer.is_some() {
            let hook = Func::wrap(&mut store, record_hook_event);
            resize_table.set(
                &mut store,
                tracing::HOOK_TABLE_INDEX.into(),
                Ref::Func(Some(hook)),
            )?;
        }
        store.data_mut().control_memory = Some(control_memory);
        GuestMemory::attach(store.as_context_mut(), memory, max_memory_bytes)?;
        module.image.write_to(access_chunks(&mut store));
        let (view, dirty_chunks) = Default::default();
        Ok(Self {
            module_hash,
            module,
            is_optimized_later,
            store,
            enter,
            control_memory,
            fuel_global,
            stack_global,
            view,
            dirty_chunks,
        })
    }

    pub fn get_page_count(&self) -> u32 {
        self.store.data().memory.get_page_count()
    }

    /// Returns an upper bound of the physical memory that the linear memory and the table occupy.
    pub fn get_physical_bytes(&self) -> usize {
        self.get_module_bytes() + self.view.get_written_bytes()
    }

    /// Returns the size of its copies of the module's image and table.
    pub fn get_module_bytes(&self) -> usize {
        self.module.image.get_byte_count() + self.module.table_bytes
    }

    /// Returns the physical memory beyond that of `guest`, which discarded writes and states have left.
    pub fn count_surplus_bytes(&self, guest: &GuestState) -> usize {
        self.view.get_written_bytes().saturating_sub(guest.memory.tree.get_covered_bytes())
    }

    /// Returns the number of chunks that the last transaction wrote.
    pub fn count_dirty_chunks(&self) -> usize {
        self.dirty_chunks.len()
    }

    /// Whether it runs baseline code that optimized code has replaced.
    pub fn is_outdated(&self) -> bool {
        self.is_optimized_later != self.module.code.is_optimized_later()
    }

    pub fn is_traced(&self) -> bool {
        self.module.tracer.is_some()
    }

    pub fn is_loaded_with(&self, guest: &GuestState) -> bool {
        self.view.get_version() == guest.memory.tree.get_version()
    }

    /// Makes the memory, its size and the globals equal to those of `guest`.
    pub fn load_state(&mut self, guest: &GuestState) -> Result<(), HostError> {
        guest.check_against_module(&self.module)?;
        let larger_page_count = self.get_page_count().max(guest.page_count);
        GuestMemory::resize(self.store.as_context_mut(), larger_page_count)?;
        self.view.load_memory(&guest.memory, &self.module.image, access_chunks(&mut self.store));
        GuestMemory::resize(self.store.as_context_mut(), guest.page_count)?;
        for (bytes, bits) in self.access_globals().iter_mut().zip(&guest.globals) {
            *bytes = bits.to_le_bytes();
        }
        Ok(())
    }

    /// Calls the guest. Returns the transaction, with `failure` set if it trapped, and the fuel
    /// used. If that exceeds `fuel_limit`, the call was cut short and `failure` is meaningless.
    pub fn run_transaction(
        &mut self,
        guest: &GuestState,
        transaction: Box<Transaction>,
        fuel_limit: u64,
        max_growth_bytes: usize,
    ) -> Result<(Box<Transaction>, u64), HostError> {
        let (kind, payload_length) =
            (transaction.call.kind as u32, transaction.call.payload.len() as u32);
        let initial_fuel = i64::try_from(fuel_limit).unwrap_or(i64::MAX);
        let page_limit = self.module.get_page_limit(&guest.spawn);
        let arguments = (kind, payload_length, initial_fuel, guest.page_count, page_limit);
        self.store.data_mut().fuel_limit = fuel_limit;
        self.store.data_mut().max_page_count =
            guest.page_count as usize + max_growth_bytes / PAGE_BYTES;
        self.store.data_mut().transaction = Some(transaction);
        let result = run_on_guest_stack(|| self.enter.call(&mut self.store, arguments))?;
        let mut transaction = self.store.data_mut().transaction.take().expect("it was set above");
        let remaining_fuel = match result {
            Ok(remaining_fuel) => remaining_fuel,
            Err(error) => {
                if self.is_traced() {
                    self.store.data_mut().recorder.record_trap(&error, &transaction);
                }
                let status = self.classify_trap(error)?;
                transaction.failure.get_or_insert(status.into());
                self.fuel_global.get(&mut self.store).unwrap_i64()
            }
        };
        if let Some(tracer) = &self.module.tracer {
            let (control_memory, data) = self.control_memory.data_and_store_mut(&mut self.store);
            let limits = CallLimits { fuel: initial_fuel, page_count: page_limit };
            let recorder = std::mem::take(&mut data.recorder);
            tracer.finish_call(recorder, &transaction, control_memory, limits, remaining_fuel);
        }
        let chunk_count = self.get_page_count() as usize * CHUNKS_PER_PAGE;
        self.dirty_chunks.clear();
        cards::drain_marked_chunks(
            self.control_memory.data_mut(&mut self.store),
            chunk_count,
            &mut self.dirty_chunks,
        );
        let fuel_used = initial_fuel.abs_diff(remaining_fuel) + transaction.host_fuel;
        Ok((transaction, fuel_used))
    }

    /// Only a trap that WebAssembly specifies is a result. Anything else, such as exhaustion of the
    /// native stack, depends on the host.
    fn classify_trap(&mut self, error: wasmtime::Error) -> Result<Status, HostError> {
        use Trap::*;
        match error.downcast_ref() {
            Some(
                UnreachableCodeReached
                | MemoryOutOfBounds
                | TableOutOfBounds
                | IndirectCallToNull
                | BadSignature
                | IntegerOverflow
                | IntegerDivisionByZero
                | BadConversionToInteger,
            ) => match self.stack_global.get(&mut self.store).unwrap_i32() {
                ..0 => Ok(Status::StackOverflow),
                _ => Ok(Status::Trapped),
            },
            _ => Err(error.into()),
        }
    }

    /// Copies the changes of the last transaction to `guest`.
    pub fn commit_writes(&mut self, guest: &mut GuestState) {
        if guest.memory.is_packed() {
            self.commit_packed(&mut guest.memory);
        } else {
            self.commit_tree(&mut guest.memory.tree);
        }
        for (bits, bytes) in guest.globals.iter_mut().zip(self.access_globals()) {
            *bits = u64::from_le_bytes(*bytes);
        }
        guest.page_count = self.get_page_count();
        guest.update_residence();
    }

    fn commit_tree(&mut self, tree: &mut SparseMemory) {
        let version = Version::allocate();
        let (chunks, image) = (access_chunks(&mut self.store), &self.module.image);
        visit_written_chunks(&self.dirty_chunks, chunks.len(), |index, is_marked| {
            let current = &chunks[index];
            let previous = tree.get_chunk(index).unwrap_or_else(|| image.get_chunk(index));
            if is_marked || current[..MAX_STORE_BYTES] != previous[..MAX_STORE_BYTES] {
                if current != previous {
                    let contents = (current != image.get_chunk(index)).then_some(current);
                    tree.set_chunk(index, contents, version);
                }
                self.view.record_write(tree, index);
            }
        });
    }

    /// Packs every chunk that differs from the image, or moves them to the tree if they are too large.
    fn commit_packed(&mut self, memory: &mut ProcessMemory) {
        let (chunks, image) = (access_chunks(&mut self.store), &self.module.image);
        let mut indexes = std::mem::take(&mut self.view.packed_indexes);
        visit_written_chunks(&self.dirty_chunks, chunks.len(), |index, is_marked| {
            if is_marked
                || chunks[index][..MAX_STORE_BYTES] != image.get_chunk(index)[..MAX_STORE_BYTES]
            {
                indexes.push(index);
                self.view.record_write(&memory.tree, index);
            }
        });
        indexes.sort_unstable();
        indexes.dedup();
        indexes.retain(|index| chunks[*index] != *image.get_chunk(*index));
        if !memory.pack_chunks(chunks, &indexes) {
            let version = Version::allocate();
            for index in indexes.drain(..) {
                memory.tree.set_chunk(index, Some(&chunks[index]), version);
                self.view.record_write(&memory.tree, index);
            }
            indexes.shrink_to_fit();
        }
        self.view.packed_indexes = indexes;
    }

    /// Reverts the changes of the last transaction, so that the instance holds the tree of `guest`
    /// again. Packed chunks are left to the next load, which always writes them.
    pub fn roll_back_writes(&mut self, guest: &GuestState) -> Result<(), HostError> {
        let (chunks, image) = (access_chunks(&mut self.store), &self.module.image);
        let get_previous =
            |index| guest.memory.tree.get_chunk(index).unwrap_or_else(|| image.get_chunk(index));
        visit_written_chunks(&self.dirty_chunks, chunks.len(), |index, is_marked| {
            let previous = get_previous(index);
            if is_marked || chunks[index][..MAX_STORE_BYTES] != previous[..MAX_STORE_BYTES] {
                chunks[index].copy_from_slice(previous);
                self.view.record_write(&guest.memory.tree, index);
            }
        });
        // On some processors a store that crosses the end of the memory writes its in-bounds bytes
        // before it traps, and so before the barrier runs.
        if let Some((index, last_chunk)) = chunks.iter_mut().enumerate().next_back() {
            last_chunk.copy_from_slice(get_previous(index));
        }
        Ok(GuestMemory::resize(self.store.as_context_mut(), guest.page_count)?)
    }

    fn access_globals(&mut self) -> &mut [[u8; 8]] {
        self.control_memory.data_mut(&mut self.store)[node_local::GLOBALS_OFFSET..]
            .as_chunks_mut()
            .0
    }
}

fn access_chunks(store: &mut Store<StoreData>) -> &mut [Chunk] {
    GuestMemory::access(store.as_context_mut()).0.as_chunks_mut().0
}

/// Visits, once each, the marked chunks and their unmarked successors below `chunk_count`, into
/// whose first bytes a store may have extended.
fn visit_written_chunks(
    marked_chunks: &[usize],
    chunk_count: usize,
    mut visit: impl FnMut(usize, bool),
) {
    for (position, &index) in marked_chunks.iter().enumerate() {
        visit(index, true);
        if index + 1 < *marked_chunks.get(position + 1).unwrap_or(&chunk_count) {
            visit(index + 1, false);
        }
    }
}
