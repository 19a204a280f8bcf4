//! Keeps compiled modules between the runs of one thread.

use std::{cell::RefCell, collections::BTreeMap, sync::Arc};

use veract_examples::{AUCTION, CHAIN, ESCROW, ExampleModule, LEDGER, PRICE_BOT, STRESS};
use veract_protocol::Parameters;
use veract_vm::Vm;

pub static MODULES: [&ExampleModule; 6] = [&AUCTION, &CHAIN, &ESCROW, &LEDGER, &PRICE_BOT, &STRESS];

#[derive(Clone)]
pub struct VirtualMachines {
    /// Shared by all compute units.
    pub units: Arc<Vm>,
    pub oracle: Arc<Vm>,
}

/// Returns VMs in the same state for every run. That of the units lacks one module, so that each
/// run fetches a module from storage.
pub fn get_virtual_machines(parameters: &Parameters) -> VirtualMachines {
    thread_local! {
        static CACHE: RefCell<BTreeMap<(u64, u64), VirtualMachines>> = RefCell::default();
    }
    let create_vm = || {
        let vm = Vm::new(parameters).expect("the host supports the VM");
        for module in MODULES {
            vm.load_module(module.bytes).expect("example modules are valid");
        }
        Arc::new(vm)
    };
    let machines = CACHE.with_borrow_mut(|cache| {
        let entry = cache.entry((parameters.checkpoint_slots, parameters.checkpoint_fuel));
        entry.or_insert_with(|| VirtualMachines { units: create_vm(), oracle: create_vm() }).clone()
    });
    machines.units.unload_module(CHAIN.hash());
    machines
}
