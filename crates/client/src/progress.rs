//! Keeps what was verified of an unsettled cascade after its callers have left, so that a retry
//! continues where the last attempt ended. Compute units replay a log for each old result.

use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;
use veract_protocol::{MessageId, ProcessId, Registry};

use crate::DEFAULT_TIMEOUT;
use crate::budget::MemoryBudget;
use crate::cascade::CascadeTracker;

const MAX_SAVED_CASCADES: usize = 8_192;

struct SavedCascade {
    tracker: CascadeTracker,
    saved_at: Instant,
}

pub(crate) struct SavedProgress {
    cascades: Arc<Mutex<HashMap<MessageId, SavedCascade>>>,
    /// Saved results count against these, so nothing is saved once one is half used.
    budgets: [MemoryBudget; 2],
}

impl SavedProgress {
    pub fn new(budgets: [MemoryBudget; 2]) -> Self {
        Self { cascades: Arc::default(), budgets }
    }

    /// Returns the saved tracker of the cascade of `message_id`, or a new one.
    pub fn resume_cascade(
        &self,
        registry: &Registry,
        process: ProcessId,
        message_id: MessageId,
    ) -> CascadeTracker {
        let saved = self.cascades.lock().remove(&message_id);
        let tracker = saved.and_then(|saved| saved.tracker.resume_at(registry));
        tracker.unwrap_or_else(|| CascadeTracker::new(process, message_id, registry))
    }

    /// Keeps `tracker` for [`DEFAULT_TIMEOUT`].
    pub fn save_cascade(&self, tracker: CascadeTracker) {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        let mut cascades = self.cascades.lock();
        if tracker.attested_count() == 0
            || cascades.len() >= MAX_SAVED_CASCADES
            || self.budgets.iter().any(MemoryBudget::is_half_used)
        {
            return;
        }
        let (message_id, saved_at) = (tracker.cascade().root().message_id, Instant::now());
        cascades.insert(message_id, SavedCascade { tracker, saved_at });
        let cascades = Arc::downgrade(&self.cascades);
        runtime.spawn(async move {
            tokio::time::sleep(DEFAULT_TIMEOUT).await;
            let Some(cascades) = cascades.upgrade() else { return };
            let mut cascades = cascades.lock();
            if cascades.get(&message_id).is_some_and(|saved| saved.saved_at == saved_at) {
                cascades.remove(&message_id);
            }
        });
    }
}
