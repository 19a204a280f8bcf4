//! Decides which instance runs a transaction.
//!
//! An instance is only a cache of a state, so every choice gives the same result. A small process
//! borrows one from its thread's pool. A process whose reloads have cost more than a new instance
//! keeps one in its [`Residence`], which its forks share.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use veract_protocol::Hash;

use super::instance::Instance;
use crate::memory::{CHUNK_BYTES, CHUNKS_PER_LEAF};
use crate::process::GuestState;

/// A process with at most this many chunks is always loaded into a pooled instance.
pub const MAX_SMALL_CHUNK_COUNT: usize = 32;
/// Copying this many chunks costs about as much as creating an instance.
const PROMOTION_CHUNK_COUNT: usize = 2_048;
/// One instance for the live process and one for a fork that runs concurrently.
const MAX_INSTANCES_PER_RESIDENCE: usize = 2;
const POOL_COUNT: usize = 64;
const MAX_INSTANCES_PER_POOL: usize = 64;
/// Limit of the physical memory of one pool's instances.
const MAX_POOL_BYTES: usize = 64 << 20;
/// A pool resizes an instance rather than keep more sizes than this for one module.
const MAX_SIZES_PER_MODULE: usize = 8;
/// Limit of the physical memory that all residences hold beyond their states, which no caller's budget counts.
const MAX_SURPLUS_BYTES: usize = 256 << 20;
/// The surplus of one instance that does not count, so that ordinary calls share no counter.
const EXEMPT_SURPLUS_BYTES: usize = 64 << 10;
/// This part of the state does not count either, so that no small call forces a large reload.
const EXEMPT_SURPLUS_DIVISOR: usize = 8;
/// Limit of what resident instances hold for their states, beyond [`estimate_instance_bytes`]: the module's
/// image and table, and the gaps in a small state. Above it, the least used ones are evicted.
const MAX_OVERHEAD_BYTES: usize = 512 << 20;
/// Overheads are rounded down to this, so that most calls leave them unchanged.
const OVERHEAD_STEP_BYTES: usize = 64 << 10;

/// Instances are boxed so that taking and returning one moves a pointer.
type InstanceList = Vec<Box<Instance>>;

/// Returns what an instance of its own adds to the size of `guest`, for a caller's budget.
pub fn estimate_instance_bytes(guest: &GuestState) -> usize {
    match guest.memory.tree.get_chunk_count() {
        _ if guest.residence.is_none() => 0,
        // Most such processes have no instance, so their gaps count as overhead.
        chunk_count @ ..PROMOTION_CHUNK_COUNT => chunk_count * CHUNK_BYTES,
        _ => guest.memory.tree.get_covered_bytes(),
    }
}

fn compute_overhead(guest: &GuestState, instance: &Instance) -> usize {
    let tree = &guest.memory.tree;
    // No process with a large state should have to load it again because of a small image.
    let exempt_bytes = tree.get_chunk_count() * CHUNK_BYTES / EXEMPT_SURPLUS_DIVISOR;
    let byte_count = (instance.get_module_bytes() + tree.get_covered_bytes())
        .saturating_sub(estimate_instance_bytes(guest) + exempt_bytes);
    byte_count - byte_count % OVERHEAD_STEP_BYTES
}

/// A part of [`MAX_SURPLUS_BYTES`] or [`MAX_OVERHEAD_BYTES`], which dropping returns.
struct SurplusReservation {
    total_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl SurplusReservation {
    /// Also returns the new total.
    fn new(total_bytes: &Arc<AtomicUsize>, byte_count: usize) -> (Self, usize) {
        let previous_bytes = total_bytes.fetch_add(byte_count, Ordering::Relaxed);
        (Self { total_bytes: total_bytes.clone(), byte_count }, previous_bytes + byte_count)
    }
}

impl Drop for SurplusReservation {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

struct ResidentInstance {
    instance: Box<Instance>,
    _reservation: Option<SurplusReservation>,
}

/// The instances reserved for one process and its forks.
#[derive(Default)]
pub struct Residence(Mutex<ResidenceState>);

#[derive(Default)]
struct ResidenceState {
    instances: Vec<ResidentInstance>,
    /// Chunks copied into pooled instances since the last eviction.
    reloaded_chunk_count: usize,
    /// Whether this residence is in the eviction queue, and so may hold instances.
    is_promoted: bool,
    /// Whether it was used since the eviction scan last passed it.
    is_referenced: bool,
    /// The largest overhead of its instances since the promotion.
    overhead: Option<SurplusReservation>,
}

/// Idle instances, least recently used first. The alignment keeps pools on separate cache lines.
#[derive(Default)]
#[repr(align(128))]
struct ThreadPool {
    instances: InstanceList,
    byte_count: usize,
}

impl ThreadPool {
    fn take_instance(&mut self, guest: &GuestState) -> Option<Box<Instance>> {
        let candidates = self.instances.iter().enumerate();
        let candidates = candidates
            .filter(|(_, instance)| instance.module_hash == guest.spawn.module)
            .map(|(index, instance)| (index, instance.get_page_count()));
        let exact_match = candidates.clone().rfind(|(_, size)| *size == guest.page_count);
        // Resizing costs a system call, so it is only for an instance that the pool can spare.
        let (index, _) = exact_match.or_else(|| {
            let is_full = candidates.clone().count() >= MAX_SIZES_PER_MODULE;
            let is_duplicate =
                |size| candidates.clone().filter(|other| other.1 == size).count() > 1;
            candidates.clone().find(|(_, size)| is_full || is_duplicate(*size))
        })?;
        Some(self.remove_instance(index))
    }

    fn remove_instance(&mut self, index: usize) -> Box<Instance> {
        let instance = self.instances.remove(index);
        self.byte_count -= instance.get_physical_bytes();
        instance
    }

    fn insert_instance(&mut self, instance: Box<Instance>) {
        self.byte_count += instance.get_physical_bytes();
        self.instances.push(instance);
        while self.instances.len() > MAX_INSTANCES_PER_POOL || self.byte_count > MAX_POOL_BYTES {
            self.remove_instance(0);
        }
    }
}

/// All idle instances of one VM.
pub struct InstanceCache {
    pools: Vec<Mutex<ThreadPool>>,
    /// Promoted residences, in second-chance eviction order.
    residences: Mutex<VecDeque<Weak<Residence>>>,
    max_resident_count: usize,
    surplus_bytes: Arc<AtomicUsize>,
    overhead_bytes: Arc<AtomicUsize>,
}

impl InstanceCache {
    pub fn new(max_resident_count: usize) -> Self {
        let pools = (0..POOL_COUNT).map(|_| Mutex::default()).collect();
        Self {
            pools,
            residences: Mutex::default(),
            max_resident_count,
            surplus_bytes: Arc::default(),
            overhead_bytes: Arc::default(),
        }
    }

    /// Takes an instance reserved for `guest`, preferably one that holds exactly its state.
    pub fn take_resident_instance(guest: &GuestState) -> Option<Box<Instance>> {
        let instances = &mut guest.residence.as_ref()?.0.lock().instances;
        let index = instances.iter().position(|resident| resident.instance.is_loaded_with(guest));
        Some(instances.remove(index.or(instances.len().checked_sub(1))?).instance)
    }

    pub fn take_pooled_instance(&self, guest: &GuestState) -> Option<Box<Instance>> {
        self.get_thread_pool().lock().take_instance(guest)
    }

    /// Caches `instance`, which has just run a transaction of `guest`, or of a dry run on it.
    pub fn release_instance(&self, guest: &GuestState, instance: Box<Instance>) {
        // Rolled-back writes also occupy physical memory, which only dropping the instance frees.
        let max_state_bytes = guest.memory.tree.get_chunk_count() * CHUNKS_PER_LEAF * CHUNK_BYTES;
        if instance.is_outdated()
            || instance.get_physical_bytes() > max_state_bytes + MAX_POOL_BYTES / 2
        {
            return;
        }
        let Some(residence) = &guest.residence else {
            return self.get_thread_pool().lock().insert_instance(instance);
        };
        let mut state = residence.0.lock();
        if !state.is_promoted {
            state.reloaded_chunk_count += guest.memory.tree.get_chunk_count();
            if state.reloaded_chunk_count < PROMOTION_CHUNK_COUNT {
                drop(state);
                return self.get_thread_pool().lock().insert_instance(instance);
            }
        }
        let overhead_bytes = compute_overhead(guest, &instance);
        if state.instances.len() < MAX_INSTANCES_PER_RESIDENCE {
            state.instances.extend(self.reserve_surplus(guest, instance));
        }
        state.is_referenced = true;
        let overhead_bytes = overhead_bytes * state.instances.len();
        let has_grown = overhead_bytes > state.overhead.as_ref().map_or(0, |held| held.byte_count);
        if has_grown {
            state.overhead = Some(SurplusReservation::new(&self.overhead_bytes, overhead_bytes).0);
        }
        let is_new = !std::mem::replace(&mut state.is_promoted, true);
        drop(state);
        if is_new || has_grown {
            self.evict_residences(is_new.then_some(residence));
        }
    }

    /// Drops the idle instances of the module with `hash`.
    pub fn remove_module(&self, hash: Hash) {
        for pool in &self.pools {
            let mut pool = pool.lock();
            while let Some(index) =
                pool.instances.iter().position(|instance| instance.module_hash == hash)
            {
                pool.remove_instance(index);
            }
        }
        let residences: Vec<_> = self.residences.lock().iter().filter_map(Weak::upgrade).collect();
        for residence in residences {
            residence.0.lock().instances.retain(|resident| resident.instance.module_hash != hash);
        }
    }

    /// Drops `instance` if its surplus exceeds what is left of the limit. The process then gets another.
    fn reserve_surplus(
        &self,
        guest: &GuestState,
        instance: Box<Instance>,
    ) -> Option<ResidentInstance> {
        let state_bytes = guest.memory.tree.get_chunk_count() * CHUNK_BYTES;
        let exempt_bytes = EXEMPT_SURPLUS_BYTES + state_bytes / EXEMPT_SURPLUS_DIVISOR;
        let byte_count = instance.count_surplus_bytes(guest).saturating_sub(exempt_bytes);
        if byte_count == 0 {
            return Some(ResidentInstance { instance, _reservation: None });
        }
        let (reservation, total_bytes) = SurplusReservation::new(&self.surplus_bytes, byte_count);
        (total_bytes <= MAX_SURPLUS_BYTES)
            .then(|| ResidentInstance { instance, _reservation: Some(reservation) })
    }

    /// Evicts residences beyond `max_resident_count` or [`MAX_OVERHEAD_BYTES`], after it has queued `added`.
    fn evict_residences(&self, added: Option<&Arc<Residence>>) {
        // Declared before the guard, so the instances are unmapped after the lock is released.
        let mut evicted = Vec::new();
        let mut queue = self.residences.lock();
        queue.extend(added.map(Arc::downgrade));
        let mut second_chance_count = queue.len();
        for _ in 0..2 * queue.len() {
            let has_too_many = queue.len() > self.max_resident_count;
            if !has_too_many && self.overhead_bytes.load(Ordering::Relaxed) <= MAX_OVERHEAD_BYTES {
                break;
            }
            let Some(candidate) = queue.pop_front().and_then(|weak| weak.upgrade()) else {
                continue;
            };
            let mut state = candidate.0.lock();
            if !has_too_many && state.overhead.is_none() {
                queue.push_back(Arc::downgrade(&candidate));
            } else if std::mem::take(&mut state.is_referenced) && second_chance_count > 0 {
                second_chance_count -= 1;
                queue.push_back(Arc::downgrade(&candidate));
            } else {
                state.overhead = None;
                evicted.push(std::mem::take(&mut *state));
            }
        }
    }

    fn get_thread_pool(&self) -> &Mutex<ThreadPool> {
        thread_local!(static THREAD_INDEX: ThreadIndex = ThreadIndex::acquire());
        &self.pools[THREAD_INDEX.try_with(|index| index.0 % POOL_COUNT).unwrap_or(0)]
    }
}

/// Whether a thread has each index.
static USED_INDICES: Mutex<Vec<bool>> = Mutex::new(Vec::new());

/// The lowest number that no other running thread has. Short-lived threads would otherwise fill every pool.
struct ThreadIndex(usize);

impl ThreadIndex {
    fn acquire() -> Self {
        let mut used = USED_INDICES.lock();
        let index = used.iter().position(|is_used| !is_used).unwrap_or_else(|| {
            used.push(false);
            used.len() - 1
        });
        used[index] = true;
        Self(index)
    }
}

impl Drop for ThreadIndex {
    fn drop(&mut self) {
        USED_INDICES.lock()[self.0] = false;
    }
}

#[cfg(test)]
#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

#[cfg(test)]
mod tests {
    use veract_protocol::testing::{TestNetwork, derive_key};
    use veract_protocol::{Parameters, ShardId};

    use super::*;
    use crate::{Process, Vm};

    #[test]
    fn size_of_a_process_counts_the_instance_of_a_concurrent_read() {
        let parameters = Parameters::default();
        let (mut network, vm) = (TestNetwork::new(parameters), Vm::new(&parameters).unwrap());
        let text = r#"(module (memory (export "memory") 128)
            (func (export "veract_handle") (param $kind i32) (param i32)
              (br_if 0 (local.get $kind))
              (memory.fill (i32.const 0) (i32.const 1) (i32.const 0x800000))))"#;
        let module = vm.load_module(&wat::parse_str(text).unwrap()).unwrap();
        let spawn = network.sign_spawn(&derive_key("owner"), ShardId(0), module, b"");
        let mut process =
            Process::new(network.registry.network_id(), parameters.shard_count, spawn.target);
        let assignment = network.append_messages(vec![spawn.into()]);
        vm.apply(&mut process, assignment.entries().next().unwrap()).unwrap();
        vm.query(&process, b"").unwrap();
        let guest = process.guest.as_ref().unwrap();
        // The tree and each instance hold a copy of the state.
        let count_held_bytes = || {
            let instance_count = guest.residence.as_ref().unwrap().0.lock().instances.len();
            (1 + instance_count) * guest.memory.tree.get_chunk_count() * CHUNK_BYTES
        };
        assert!(count_held_bytes() <= process.resident_bytes());

        let executing = InstanceCache::take_resident_instance(guest).unwrap();
        vm.query(&process, b"").unwrap();
        vm.instances.release_instance(guest, executing);
        let (held_bytes, counted_bytes) = (count_held_bytes(), process.resident_bytes());
        expect_failure!(assert!(
            held_bytes <= counted_bytes,
            "{held_bytes} bytes are held, and {counted_bytes} counted"
        ));
    }

    #[test]
    fn threads_that_follow_each_other_share_a_pool() {
        let cache = Arc::new(InstanceCache::new(0));
        let get_pool_address = |_| {
            let cache = cache.clone();
            let task = move || std::ptr::from_ref(cache.get_thread_pool()).addr();
            std::thread::spawn(task).join().unwrap()
        };
        // The threads of other tests hold indices too.
        let pools = std::collections::BTreeSet::from_iter((0..POOL_COUNT).map(get_pool_address));
        assert!(pools.len() < POOL_COUNT / 2, "{} pools", pools.len());
    }
}
