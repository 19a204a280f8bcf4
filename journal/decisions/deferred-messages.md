# Pause, upgrade, resume

## Problem

A pause only stopped execution. Messages from other processes still took slots, so they preceded any upgrade and ran the faulty code, and
reads replayed them at once. A paused process also refused its controller.

| Option | Verdict |
| --- | --- |
| The scheduler leaves deliveries unassigned | A channel serves a whole shard, so whoever pauses a process would block each of its senders' other traffic. |
| An upgrade that takes effect at an earlier slot | A slot's result would depend on later entries. A prover could omit them and convict an honest unit. |
| A signed pause entry, and an inbox in the state | The administrator and a pause of 600,000 processes have no such entry. The state is unbounded, and a slot's result is no longer its message's. |
| **The scheduler flags each entry, and the VM sends the message to its own process** | The outbox is already held, durable, exactly-once, traced and audited. No code of the compute unit changed but its metering. |

## Order

A sender's later message can reach the log before the copies. So the state counts each sender's outstanding copies, and defers its new messages
behind them. A first design had only a count. A second pause then sends some copies round again, and reorders them, so copies carry sequence numbers.

Senders share 256 queues, which bounds the root. One queue for all would never drain under steady load. A single sender without a gap of one hop
still keeps its queue, and pays a second slot for each message until it has one.

## Control actions and timers

A review by reading found two orders that the first design had changed. A controlling process's retirement overtook its own deferred message, which then never
ran. And the first slot after a pause fired every due timer, so a bid that had arrived before an auction's close was refused.

| Option for control actions | Verdict |
| --- | --- |
| Wait if the sender's queue is present | Queues are shared, so a stranger's message would delay the upgrade and then run the faulty code. |
| A separate queue for the controller | The controller can change while its copies are in flight. |
| **Each queue records the end of the controller's messages** | Exact, except that a new controller waits for all that its queue already holds. |

| Option for timers | Verdict |
| --- | --- |
| No timer fires while a queue is present | A sender without a gap would postpone timers for ever, and late bids would be accepted. |
| One sequence for all copies | Exact, but by reasoning (not measured) one rotation of the copies multiplies every busy sender's slots until its traffic has a gap. |
| **A copy carries its arrival time, and fires the timers due by then** | No further state. A new message waits while a timer is due, so it cannot overtake that timer. Inexact only across senders, after a copy is deferred again. |

Copies of control actions needed two more changes: a proof lists the module of a deferred upgrade, and the admission policy does not
take the copy for an upgrade by the paused process's owner.

## Other instances

- Timers fire at the start of any slot, so the upgrade's own slot ran due timers with the old code. A flagged slot fires none.
- A wake-up that is assigned during a pause is admitted only once, so its slot issues another.
- `pause` returned up to 250 ms before the schedulers knew. It now asks them.
- `upgrade` waited for the migration's messages, which the pause holds.
- The copies would count as the paused owner's traffic, so a flood could have throttled its victim.

## Trust

A flag only delays, but an unchecked one would let a scheduler defer a message for ever while it appears in the log. The leader therefore checks flags against its own
registry, if the proposal has that version, and a scheduler that is ahead of its leader waits. A proposal with an older version passes,
which the lane allows for 2 s after each change of the registry. [An omitted flag](../bugs/scheduler-omits-pause.md) is refused too.

## Checks

`pauses_and_upgrades_conserve_funds_under_faults` passed 150 seeds with faults during the pauses. On a local cluster of the `dev` profile, a paused ledger of
1.5 million accounts was upgraded in 6.0 s. Its first message after `resume` took 4.8 s, because the units do not adopt the state that the read of the result computed.

## The resulting behaviour

- Messages run in the order of their first slots, and each sees that slot's timestamp. A timer fires after those that arrived up to its wake time, and before all others.
- So every message is deferred while another is. Under steady traffic, the scheduler ends that after a second, by holding new messages for twice the queue's delay, at most about 0.5 s. With a longer delay, it lasts until the traffic has a gap.
- `send --wait`, `upgrade` and TypeScript's `outcome` give the outcome of the slot that ran the message. In Rust, that is `Cascade::find_final_result`.
- While messages are deferred, timers, migrations and queries see a timestamp no later than the first one's, so a guest's time never decreases.
- In a pause, the controller's upgrade precedes all deferred messages, also its own, whether it is a key or a process. Its other operations wait behind all of them if one is its own, and a later upgrade waits behind
  those operations. So send the upgrade first. A new controller may also wait if 1,024 or more senders have deferred messages.
- While messages are deferred, a dry run gives `deferred`.
- If timers keep a deferred message waiting, it and those behind it are copied again, behind empty `deferred` messages whose slots fire the timers. These count against the owner's [byte limit](../../docs/policy.md).
- Compute units execute the upgrade once for its result and again after `resume`, so a large process resumes late by that time.
- Under the administrator's pause, the payload of a controller's operation is at most 1 KiB.
- The scheduler marks the entries. The lane's leader refuses a proposal that omits the mark.
