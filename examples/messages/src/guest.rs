//! Guest-side helpers: typed sends, and the id derivations that authenticate market processes.
//!
//! A process id is a hash of the creator, the module and the init payload. Deriving a peer's id
//! therefore proves who spawned it, which code it runs and how it was configured.

use serde::Serialize;
use veract_guest::{Context, ModuleHash, ProcessId, PublicKey, Result, SpawnParameters, ensure};

use crate::auction::{AuctionInit, Listing};
use crate::chain::Hop;
use crate::escrow::{Account, EscrowInit};
use crate::{FUEL_LIMIT, MARKET_SPAWN_NONCE, MEMORY_LIMIT_PAGES, MarketModules};

/// The size of the largest message or init payload, which is an `AuctionInit`.
const MAX_PAYLOAD_BYTES: usize = 128;

/// Encodes `value` on the stack: an allocation would dirty more memory chunks.
#[inline(never)]
pub fn with_encoded<T: Serialize, R>(value: &T, consume: impl FnOnce(&[u8]) -> R) -> R {
    let mut buffer = [0; MAX_PAYLOAD_BYTES];
    match postcard::to_slice(value, &mut buffer) {
        Ok(payload) => consume(payload),
        Err(_) => panic!("encoded value exceeds MAX_PAYLOAD_BYTES"),
    }
}

/// Encodes `message` and sends it to `target`.
pub fn send_encoded<T: Serialize>(context: &Context, target: impl Into<ProcessId>, message: T) {
    let target = target.into();
    with_encoded(&message, |payload| context.send_message(target, payload));
}

/// Derives the id of the chain process that `creator` spawned at `hop`.
pub fn derive_chain_id(creator: PublicKey, module: [u8; 32], hop: Hop) -> ProcessId {
    derive_id(creator, hop.shard, hop.nonce, module, &module)
}

fn derive_id(
    creator: PublicKey,
    shard: u16,
    nonce: u64,
    module: [u8; 32],
    init_payload: &[u8],
) -> ProcessId {
    SpawnParameters {
        shard,
        creator,
        nonce,
        module: ModuleHash(module),
        memory_limit_pages: MEMORY_LIMIT_PAGES,
        fuel_limit: FUEL_LIMIT,
        init_payload,
    }
    .derive_process_id()
}

/// The auctions and escrow agents that one operator key spawned with the same pair of modules.
pub struct Market {
    pub operator: PublicKey,
    pub modules: MarketModules,
}

impl Market {
    /// Derives the id of `owner`'s escrow agent. Only the operator can spawn a process there.
    pub fn derive_escrow_id(&self, owner: PublicKey, account: Account) -> ProcessId {
        let init = EscrowInit {
            modules: self.modules,
            owner: owner.0,
            opening_balance: account.opening_balance,
        };
        with_encoded(&init, |payload| {
            derive_id(
                self.operator,
                account.shard,
                MARKET_SPAWN_NONCE,
                self.modules.escrow,
                payload,
            )
        })
    }

    /// Fails unless `sender` is this market's auction for `listing`.
    pub fn authenticate_auction(&self, sender: ProcessId, listing: Listing) -> Result {
        let expected = with_encoded(&AuctionInit { modules: self.modules, listing }, |payload| {
            derive_id(
                self.operator,
                sender.shard(),
                MARKET_SPAWN_NONCE,
                self.modules.auction,
                payload,
            )
        });
        ensure!(sender == expected, "sender {sender} is not an authorised auction");
        Ok(())
    }
}
