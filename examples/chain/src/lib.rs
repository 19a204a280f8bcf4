//! Increments a counter, and forwards the rest of the route to the route's first process.
//! Queries output the count in decimal.

use veract_example_messages::chain::Hop;
use veract_example_messages::decode_prefix;
use veract_example_messages::guest::derive_chain_id;
use veract_guest::{Context, Process, PublicKey, Result, export_process};

struct Chain {
    creator: PublicKey,
    /// The hash of this module. A process without it can only be the last of a route.
    module: Option<[u8; 32]>,
    message_count: u64,
}

impl Process for Chain {
    fn init(context: &Context, payload: &[u8]) -> Result<Self> {
        Ok(Self {
            creator: context.sender.require_key()?,
            module: payload.try_into().ok(),
            message_count: 0,
        })
    }

    fn handle_message(&mut self, context: &Context, route: &[u8]) -> Result {
        self.message_count += 1;
        if !route.is_empty() {
            let module = self
                .module
                .ok_or("cannot forward: the init payload was not a 32-byte module hash")?;
            let (hop, remaining_route) = decode_prefix::<Hop>(route)?;
            context.send_message(derive_chain_id(self.creator, module, hop), remaining_route);
        }
        Ok(())
    }

    fn handle_query(&self, context: &Context, _payload: &[u8]) -> Result {
        context.write_output(self.message_count.to_string());
        Ok(())
    }
}

export_process!(Chain);
