//! The latest signed answers to queries, so that equal ones cost no execution and no signature.

use foldhash::HashMap;
use veract_protocol::{Hash, ProcessId, Signed, Slot, StateAnswer, StateValue, hash_object};

/// The size of one of the two generations.
const MAX_GENERATION_BYTES: usize = 2 << 20;
const ANSWER_OVERHEAD_BYTES: usize = 512;

/// A process, a slot, and the hash of a query.
type AnswerKey = (ProcessId, Slot, Hash);

#[derive(Default)]
pub struct AnswerCache {
    /// The current generation comes first.
    generations: [HashMap<AnswerKey, Signed<StateAnswer>>; 2],
    current_bytes: usize,
}

impl AnswerCache {
    pub fn find_answer(
        &self,
        process: ProcessId,
        slot: Slot,
        query: &[u8],
    ) -> Option<&Signed<StateAnswer>> {
        let key = (process, slot, hash_object(query));
        self.generations.iter().find_map(|answers| answers.get(&key))
    }

    pub fn insert_answer(&mut self, signed: &Signed<StateAnswer>) {
        let StateAnswer { process, slot, value: StateValue::Query { query, outcome }, .. } =
            &signed.statement
        else {
            return;
        };
        if self.current_bytes >= MAX_GENERATION_BYTES {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.current_bytes = 0;
        }
        self.current_bytes += ANSWER_OVERHEAD_BYTES + outcome.output.len();
        self.generations[0].insert((*process, *slot, *query), signed.clone());
    }

    pub fn remove_process(&mut self, process: ProcessId) {
        self.generations.iter_mut().for_each(|answers| answers.retain(|key, _| key.0 != process));
    }
}
