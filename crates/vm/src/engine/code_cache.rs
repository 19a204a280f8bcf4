//! Machine code that modules share. Those of JavaScript processes differ only in their data, so a host
//! compiles their engine once (journal/decisions/javascript-engine.md).

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak, mpsc};

use parking_lot::Mutex;
use veract_protocol::{Hash, hash_object};
use wasm_encoder::SectionId;
use wasmtime::InstancePre;

use super::imports::StoreData;
use crate::error::HostError;
use crate::rewrite::ModuleInfo;

pub type Template = InstancePre<StoreData>;
type Optimization = Box<dyn FnOnce() -> Result<Template, HostError> + Send>;

/// The compiled form of all modules with the same sections apart from their data.
#[derive(Default)]
pub struct SharedCode {
    /// Set by the first caller that compiles it; concurrent callers wait for it.
    first: OnceLock<Result<Template, HostError>>,
    /// Replaces `first`, if that is baseline code.
    optimized: OnceLock<Template>,
    optimization: Mutex<Option<Optimization>>,
}

impl SharedCode {
    /// Returns the best code so far.
    pub fn get_template(&self) -> &Template {
        let first = || self.first.get().and_then(|first| first.as_ref().ok());
        self.optimized.get().or_else(first).expect("the cache returns only compiled code")
    }

    pub fn is_optimized_later(&self) -> bool {
        self.optimized.get().is_some()
    }

    /// Has one background thread run `optimize`, unless the code is unloaded first. After a failure
    /// the first code stays.
    pub fn optimize_later(
        self: &Arc<Self>,
        optimize: impl FnOnce() -> Result<Template, HostError> + Send + 'static,
    ) {
        static QUEUE: OnceLock<mpsc::Sender<Weak<SharedCode>>> = OnceLock::new();
        *self.optimization.lock() = Some(Box::new(optimize));
        let queue = QUEUE.get_or_init(|| {
            let (sender, receiver) = mpsc::channel::<Weak<Self>>();
            let run =
                move || receiver.iter().filter_map(|code| code.upgrade()).for_each(Self::optimize);
            _ = std::thread::Builder::new().name("optimize".to_owned()).spawn(run);
            sender
        });
        _ = queue.send(Arc::downgrade(self));
    }

    fn optimize(self: Arc<Self>) {
        let optimization = self.optimization.lock().take();
        if let Some(Ok(template)) = optimization.map(|optimize| optimize()) {
            _ = self.optimized.set(template);
        }
    }
}

#[derive(Default)]
pub struct CodeCache(Mutex<HashMap<Hash, Weak<SharedCode>>>);

impl CodeCache {
    /// Returns the code of `info`. It calls `compile` unless a loaded module has that code.
    pub fn get_or_compile(
        &self,
        info: &ModuleInfo,
        compile: impl FnOnce(&Arc<SharedCode>) -> Result<Template, HostError>,
    ) -> Result<Arc<SharedCode>, HostError> {
        let key = compute_key(info);
        let code = {
            let mut codes = self.0.lock();
            codes.retain(|_, code| code.strong_count() > 0);
            let code = codes.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            codes.insert(key, Arc::downgrade(&code));
            code
        };
        code.first.get_or_init(|| compile(&code)).as_ref().map_err(HostError::clone)?;
        Ok(code)
    }
}

/// Hashes all that the node-local rewrite reads: every section but the data, and the names that a
/// traced module logs through.
fn compute_key(info: &ModuleInfo) -> Hash {
    let mut sections = info.sections;
    (sections[SectionId::Custom as usize], sections[SectionId::Data as usize]) = (None, None);
    let log_functions =
        info.log_functions.iter().flatten().map(|(index, event)| (*index, *event as u32));
    let parts = (sections.map(|section| section.map(hash_object)), Vec::from_iter(log_functions));
    hash_object(&borsh::to_vec(&parts).expect("a vector accepts every write"))
}
