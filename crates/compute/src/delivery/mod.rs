//! Sends attested outbox messages, timers and results to schedulers.

mod batches;
mod channel;
mod escalation;
mod novelty;
mod outbox;
mod piggyback;
mod poller;
mod repairs;
mod results;
mod route;
mod spawn_lookup;
mod spawn_order;
mod timers;
mod window;
mod withheld_results;

pub use batches::Leaf;
pub use channel::PendingDelivery;
pub use novelty::SlotInput;
pub use outbox::Outbox;
pub use piggyback::Piggyback;
pub use poller::Poll;
pub use repairs::submit_repairs;
pub use results::ResultSender;
use smallvec::SmallVec;
pub use spawn_order::{MIN_ID_BYTES, SpawnOrder};
pub use timers::build_timer_hint;
use veract_protocol::{
    Delivery, ExecutionResult, Identity, Message, Registry,
    limits::{MAX_BATCH_ITEMS, TARGET_BATCH_BYTES},
};

/// The approximate size of a message or result without its variable parts.
const FIXED_ITEM_BYTES: usize = 256;

/// Whether the unit with `identity` has a committee membership for the source of `message`, and is not on standby.
fn is_attester(registry: &Registry, identity: &Identity, message: &Message) -> bool {
    let get_committee = |source: veract_protocol::ProcessId| registry.get_committee(source.shard());
    message.source().is_some_and(|source| get_committee(source).contains(&identity.node_id))
}

pub fn estimate_delivery_size(delivery: &Delivery) -> usize {
    FIXED_ITEM_BYTES + delivery.body.count_variable_bytes()
}

pub fn estimate_result_size(result: &ExecutionResult) -> usize {
    FIXED_ITEM_BYTES + result.estimate_output_bytes() + size_of_val(result.outbox.as_slice())
}

/// Splits `items` into non-empty batches that respect the protocol's count and size limits.
pub fn split_batches<T>(mut items: &[T], get_size: impl Fn(&T) -> usize) -> SmallVec<[&[T]; 1]> {
    let mut batches = SmallVec::new();
    while !items.is_empty() {
        let mut byte_count = 0;
        let fits = |item: &&T| {
            let has_room = byte_count < TARGET_BATCH_BYTES;
            byte_count += get_size(item);
            has_room
        };
        let item_count = items.iter().take(MAX_BATCH_ITEMS).take_while(fits).count();
        let (batch, remaining) = items.split_at(item_count);
        batches.push(batch);
        items = remaining;
    }
    batches
}
