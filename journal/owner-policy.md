# Pauses, throttles and limits of owners

## Problem

A guest that sent itself two messages wrote 60 MiB/s, and one whose `init` spawned two children made 1.2 million
processes in 34 s. Both resumed after a restart. Nobody could stop them, and nothing limited an owner.

All timings below are from the dev profile, on a 32-core machine with a load average of 60 to 200 from other builds.
They show what works, not how fast. `scripts/measure-runaways.sh` repeats the latency measurement.

## Where a process is held

| Option | Why not, or why |
| --- | --- |
| The scheduler refuses deliveries of a paused source | It needs the owner of a process in another shard. Senders would retry and escalate for ever. |
| The unit executes, and keeps the outbox | Held outboxes fill the delivery budget, which every owner shares. |
| **The unit does not execute** | The outbox stays in the log, and the cursor's `Replay` obligation already makes that durable. |

Not executing is not enough for a 2 s bound: an owner may have 8 MiB of unconfirmed deliveries, and a shared window
drains 4,800 per second. So a pause drops them, and recovers the process from the first, as after a restart.
No delivery code knows of the policy.

## Who owns a process

Schedulers did not know, and units learned it only from the loaded state. `Head` now has the owner: 32 more bytes per
process on storage nodes and schedulers. A 7-byte tag would fit in its padding, but a key with the victim's tag could
then pause the victim. The registry cannot check ownership, so it stores a process's pause under its signer, and the
pause applies only if that is the owner or the administrator.

## Finding a runaway

| Option | Why not, or why |
| --- | --- |
| Each unit throttles by its own count | A cascade over 20 shards reaches 20 times the limit, a restart forgets it, and no auditor can tell held from lost. |
| The scheduler of the cascade's first shard, which relays all results | It is not trusted, and results are best effort. |
| **Units report, the control lane sums and records** | Public and durable. It takes the threshold's value per shard, so one unit can do nothing. |

Meters are per owner and cascade, and count what that owner's processes send. A throttle of the whole cascade would
stall any auction that a runaway sends to, since a process executes in order. This is not airtight: a process that
answers each message of a flood with a larger one can pass the limit itself. Its owner can lift that.
[Metering](metering.md) has since moved that cost to the flood's owner.

Counting every cascade needs a table insertion per message. Sampling by message id, one in 4 KiB, leaves most small
cascades without a meter.

## Other instances of the kind

| Instance | Fix |
| --- | --- |
| Every timer starts a new cascade, so a timer loop or a fork bomb through timers never passes a cascade limit. | An owner's timers share a meter that decays. |
| A runaway runs at full speed until its limit, and a client's 1 MiB messages are no cascade at all. | Both yield while other owners are busy. |
| A client escalates to the lane leader, whose forwarded messages a scheduler must take. | The leader has its own buckets. |
| One key takes a whole rate bound, and nobody else can bid. | Half of the burst is for keys that have not just sent. |
| One owner's 32 slow replays take every load slot, or its large ones both replay permits. | Reserved slots, and a gate per owner. |
| One owner's new states evict those of all others. | Owners within an equal share age 32 times slower. |
| A paused owner's queued entries keep half of the lane's queue budget. | They return to the log. |
| 300,000 held records are sorted for each cursor. | A held record with a logged obligation is quiescent. |
| Policy commands grow the registry, which every fraud proof holds. | 2,000 per key and 20,000 in all. |
| A shard with 600,000 processes cannot be handed over. | See below. |

## Revocation

`policy revoke` first checked only what the key itself uploaded and spawned. The key could still upgrade its processes and
spawn through them, and lost the right to pause them. The ways to add code or processes, and where each now ends:

| Way | Check |
| --- | --- |
| A client's upgrade | The scheduler, and the lane leader for an escalation |
| Passing control to a fresh key or to a process, which then upgrades | The same; a fresh key also fails because the owner is not admitted |
| A process of the owner spawns, upgrades or passes on control | The compute unit holds that slot, as at the process limit |
| A replaced administrator key | It counts as revoked |

Failing the spawn inside the VM was rejected, because a replay would then depend on the policy. Requiring an admission
of every controller was rejected, because admitted owners may already use controller keys that have none.

## Lifetime totals

Totals of 2,000 commands per key and 20,000 in all kept the registry small enough for a published fraud proof (24 MiB). But a
key that paused with its last command could never resume, ten keys could use up everybody's pauses, and one key could use up
the 100,000 modules, and with them everybody's upgrades. Each total now starts a rate limit at the control lane's leader.

| Option | Result |
| --- | --- |
| Exempt `pause` and `resume` | Alternating them grows the registry at the commit rate. |
| An interval that grows with the count | Growth falls to the square root of time, but a busy open network would wait hours for a pause. |
| Publish fraud proofs without the registry | The root fix. It changes the proof format and both verifiers, and every client would still load all records. Not built. |
| **One record per 20 s and key, after a burst of 100** | By arithmetic a key adds at most 0.74 MB a day, so it needs about four weeks to crowd out fraud proofs. The administrator's pause of that owner stops it. |

Unlisted keys of an open network share one bucket, so a user with many keys can delay their commands. Admitting a key gives it its own.

## What failed

- **Members that are ahead.** When a fork bomb was throttled, one member had 4,207 channels that no other had executed.
  It asked for attestations twice a second, and the others served stale duplicates: 11,734 assisted deliveries in 10 s
  advanced about 600, and two storage nodes used half a core each for minutes. A new runaway now drops its owner's
  unconfirmed deliveries, and queued reads expire.
- **The restart after a pause took 91 s.** The units were not the cause: they held 309,679 processes after 437 loads.
  Handing over the bomb's shard took 1.3 to 4.2 s in single rounds of the leader and the scheduler, so each grant
  timed out and was offered again. Both now handle 5,000 items per round, between their heartbeats.

## Figures

The market's latency beside the three offenders, in two runs. The machine was overloaded threefold or more, and the
p99 alone is tens of milliseconds on a quiet one, so these neither meet nor refute the target of twice the normal p99.

| Run | p99 alone | From the start of the runaways | Once they are throttled | Ready after the pause and a restart |
| --- | --- | --- | --- | --- |
| Before the two fixes above | 1.6 s | 11.2 s | 25.5 s | 15.5 s; 91 s with another bomb |
| After them | 3.2 s | 6.7 s | 1.5 s | 16.2 s; 15.2 and 19.5 s with that other bomb |

Of those 19.5 s, storage took 7 s to open, and a unit 9 s to recover 310,000 obligations. The one grant took 3.6 s.

| Work | Result |
| --- | --- |
| `pause --owner` of an unthrottled fork bomb and doubling loop, three times | No entry later than 0.2 s after the command started |
| Both throttled, for 30 s | A storage node received 12.5 kB/s, no node used more than 7% of a core, and no delivery was assisted |

## Left open

- A unit that restarts at an owner's process limit may hold a slot whose spawns were already delivered, until the
  limit rises.
- Turns are by key. In an open network a user with many keys gets many turns and many limits.
