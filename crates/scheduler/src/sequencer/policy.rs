//! Refuses the client messages that the registry's policy excludes.

use veract_protocol::{Message, MessageId, Registry, Result, admission::EXPIRY_MARGIN};
use veract_state_machine::{Address, Instant, Peer};

use super::{LaneView, Sequencer};

impl Sequencer {
    /// Checks the policy for `message` from `client`. An escalated message always passes: the lane
    /// leader has applied the policy, and would replace a scheduler that refused it.
    pub(super) fn check_policy(
        &mut self,
        registry: &Registry,
        view: LaneView,
        now: Instant,
        client: Address,
        message: &Message,
        message_id: MessageId,
    ) -> Result<()> {
        let state = self.shards.get(&message.target().shard());
        let Some(state) = state.filter(|_| !matches!(client.peer, Peer::Node(_))) else {
            return Ok(());
        };
        let Err(refusal) = self.limiter.check_message(registry.policy(), now, state, message)
        else {
            return Ok(());
        };
        // Any other cause is the better answer, above all that the message has a slot.
        let admission = state.check_message(message, message_id, view.time, EXPIRY_MARGIN);
        self.check_pages(message).and(admission).and(Err(refusal))
    }
}
