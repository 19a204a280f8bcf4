# The market protocol and the guest SDK

## Problem

An escrow agent must move funds only for an authorised auction, and only on its owner's bid. An
auction must believe "reserved" only from a real escrow agent, or a counterfeit one wins without
paying. Nodes may not know about the market, a bid has a budget of 12 messages, payloads should
average under 60 bytes, and 100,000 agents deal with any of 90,000 auctions.

## Options

Only the last was built. The figures of the others are arithmetic, not measurements.

| Option | Cost per bid | Verdict |
| --- | --- | --- |
| A secret shared by bidder and agent | None | Unsound: logs and states are public. |
| The agent verifies the bidder's signature | 64 B, and one verification on each of three executors: 144 µs even at native speed, or 7 cores at 50,000 bids/s | Too slow, and does not authenticate the agent. |
| The owner registers each auction with the agent | One more client message per new pair | Changes the workload, and does not authenticate the agent. |
| A Merkle root of all auctions | A proof of 17 hashes, 544 B | Too large, and the set is fixed. Ids cover init payloads, so two roots would be circular. |
| A registry process | Two more hops per new pair | Creates a hot process. |
| **Derive the peer's process id** | Two SHA-256 computations of four blocks, and a 58 B listing | Chosen. |

An id is a hash of creator, module, limits and init payload, and the network authenticates senders.
So recomputing an id proves which code a peer runs and who spawned it. The two module hashes are init
data, which avoids a cycle between the modules. The bid names no agent: the auction derives it from
the signing key, and that derivation is the owner's authority.

## Measured

One outbidding bid of 600 in the test harness:

| Message | Payload bytes | Fuel |
| --- | --- | --- |
| `Bid` (derives the agent's id) | 6 | 24,049 |
| `Reserve` (derives the auction's id) | 62 | 26,718 |
| The other ten | 76 | 13,207 |
| Mean | 12 | 5,331 |

The two messages with a derivation use 79% of a bid's fuel. An agent skips its derivation while it
has a hold for the sender. Caching the constant first hash block would save about a quarter of the
hashing; that was not built. After a few bids the VM estimates 2.7 KB per bot and 6.2 KB per agent or auction.

A chain route uses the same derivation to name a process in about 4 bytes instead of 24, for a mean
payload of about 18 bytes instead of 108. That trades guest CPU time for stored bytes; the other side
of the trade was not measured.

## Races

- **Replies are unordered across agents.** Queueing bids in slot order would let one missing agent
  block an auction. Each bid is instead compared by (amount, slot) when it is reserved, so the
  winner does not depend on arrival order. A test checks this over seeded delivery orders.
- **A key without an agent gets no reply**, since its `Reserve` goes to a process that does not
  exist. Waiting for all bids at the close would let anyone block the payment for ever, and not
  waiting would drop timely bids during an outage. The auction waits for at most ten minutes, and
  refunds a later reservation. An outsider can therefore delay a payment by that long.

## Wrong guesses

- Counting a bid as accepted when it takes the lead gave 64% in the first run, where 90% beat the
  leader in send order: on a loaded machine, later and higher bids were reserved first. The benchmark
  now compares bids in slot order, which gave 89%.
- The standard allocator grew a guest from 64 to 128 KiB at its first allocation, and the VM pools
  instances by memory size. Linking with `--initial-heap=65536` did not help: memory went from 128 to
  192 KiB. dlmalloc 0.2.14 with a granularity of 1 KiB uses the rest of the first page, so the market
  guests stay at 64 KiB, for 0.8 to 2.8 KB more code.

## The resulting protocol

| Hop | Message | Receiver | Effect |
| --- | --- | --- | --- |
| 1 | `Bid` | Auction | Records the bid, and derives the bidder's escrow agent from the signing key. |
| 2 | `QuoteRequest` | Price bot | Replies with its moving price. |
| 3 | `Quote` | Auction | Stores the quote. |
| 4 | `Reserve` | Bidder's escrow agent | Holds the amount, or replies `Declined`, which ends the cascade. |
| 5 | `Reserved` | Auction | Picks the leader: the higher amount, then the lower slot. Also notifies the bidder and the seller. |
| 6 | `Release` | Loser's escrow agent | Releases the losing hold. A first bid releases 0 at its own agent. |
| 7 | `Released` | Auction | Completes the bid. |
| 8 | `PriceUpdate` | Price bot | Updates its moving price. |
| 9 | `IndexUpdate` | Second bot | Updates its index. |
| 10 | `Valuation` | Bidder's escrow agent | Stores the index. |

At its deadline an auction stops taking bids, waits up to ten minutes for those in flight, and sends
`Capture` to the winner's agent and `Credit` to the seller's. If the credit fails, it sends the winner a `Refund`.

**Authority.** One operator key spawns a market and issues its balances. A process id is a hash of
its creator, module and init payload, so guests authenticate each other by deriving ids:

- An auction sends `Reserve` only to the id derived from the operator, the escrow module and the key
  that signed the bid. A bidder cannot name another participant's agent, or a counterfeit one.
- An escrow agent accepts `Reserve`, `Credit` and `Refund` only from the id derived from the operator, the
  auction module and the listing in the message. `Release` and `Capture` affect only the sender's hold.

The operator cannot move a participant's funds, but it can issue new ones. Quotes, notices and
valuations decide nothing, so bots and agents accept price updates, notices and valuations from any process.
