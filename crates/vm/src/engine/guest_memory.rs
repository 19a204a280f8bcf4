//! A linear memory whose guest-visible size can shrink.
//!
//! A WebAssembly memory only grows, but a rollback must undo a growth without copying the state to
//! a new instance. So the engine's memory keeps its largest size, and the pages beyond the guest's
//! size are inaccessible: a guest access to them faults and traps like any out-of-bounds access.
#![allow(unsafe_code)]

use rustix::mm::{MprotectFlags, mprotect};
use veract_protocol::limits::check_limit;
use wasmtime::{Memory, StoreContextMut};

use super::imports::StoreData;
use crate::limits::PAGE_BYTES;

/// Invariant: the first `page_count` pages of `memory` are readable and writable, and the others
/// are inaccessible. An instance whose `resize` fails is discarded.
#[derive(Default)]
pub struct GuestMemory {
    memory: Option<Memory>,
    page_count: u32,
    max_bytes: usize,
}

impl GuestMemory {
    /// Adopts the newly instantiated `memory` of `store`.
    pub fn attach(
        mut store: StoreContextMut<'_, StoreData>,
        memory: Memory,
        max_bytes: usize,
    ) -> wasmtime::Result<()> {
        let page_count = memory.size(&store) as u32;
        store.data_mut().memory = Self { memory: Some(memory), page_count, max_bytes };
        store.data().memory.check_size(page_count)
    }

    fn check_size(&self, page_count: u32) -> wasmtime::Result<()> {
        Ok(check_limit(
            "process memory in bytes",
            page_count as usize * PAGE_BYTES,
            self.max_bytes,
        )?)
    }

    pub fn get_page_count(&self) -> u32 {
        self.page_count
    }

    fn get_handle(&self) -> Memory {
        self.memory.expect("the memory is attached before any guest code runs")
    }

    /// Returns the guest-visible bytes and the store's data.
    pub fn access(store: StoreContextMut<'_, StoreData>) -> (&mut [u8], &mut StoreData) {
        let (bytes, data) = store.data().memory.get_handle().data_and_store_mut(store);
        (&mut bytes[..data.memory.page_count as usize * PAGE_BYTES], data)
    }

    /// Sets the guest-visible size. The caller zeroes pages before it removes them.
    pub fn resize(
        mut store: StoreContextMut<'_, StoreData>,
        page_count: u32,
    ) -> wasmtime::Result<()> {
        let previous_page_count = store.data().memory.page_count;
        if page_count == previous_page_count {
            return Ok(());
        }
        store.data().memory.check_size(page_count)?;
        let memory = store.data().memory.get_handle();
        let engine_page_count = memory.size(&store) as u32;
        let (pages, protection) = if page_count < previous_page_count {
            (page_count..previous_page_count, MprotectFlags::empty())
        } else {
            let pages = previous_page_count..page_count.min(engine_page_count);
            (pages, MprotectFlags::READ | MprotectFlags::WRITE)
        };
        if !pages.is_empty() {
            let start = memory.data_ptr(&store).wrapping_add(pages.start as usize * PAGE_BYTES);
            // SAFETY: the range is page-aligned and inside the mapping of `memory`, which never
            // moves. `store` is borrowed exclusively, so no slice of the memory is alive. The host
            // touches only the bytes that `access` returns. Guest loads and stores that fault are
            // traps, and the rewrite checks bulk operations against the guest-visible size.
            unsafe { mprotect(start.cast(), pages.len() * PAGE_BYTES, protection) }?;
        }
        if page_count > engine_page_count {
            memory.grow(&mut store, (page_count - engine_page_count).into())?;
        }
        store.data_mut().memory.page_count = page_count;
        Ok(())
    }
}
