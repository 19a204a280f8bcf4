# States on the disks of compute units

## Problem

A unit kept nothing, and a process has no checkpoint before slot 512. After a restart of all nodes each member replayed the whole log of every process that got a message, and
storage read each of those entries from [another compressed frame](compact-blocks.md#restart). So the cost followed the network's age. The result of an old slot needed a replay of about 9,000 slots.
[Restarts](restarts-with-local-states.md) has the measurements from end to end.

## The store

120,000 keys of 24 bytes, 600,000 writes of 800 incompressible bytes in batches of 250, then an exit without a shutdown and one read of each key. CPU time of the whole process, one run each on a
busy 32-core machine. Each store then got six copies with random bytes near the starts of pages: three with 2 changes per large file, and three with one per 100 kB.

| Store | Write, µs | Read, µs | Open, ms | Written to the disk; size, MB | Six damaged copies |
| --- | --- | --- | --- | --- | --- |
| LMDB (heed 0.22), without syncs | 7.6 | 1.5 | 0 | 174; 167 | Three had errors or missing keys, one died of SIGBUS, two hung |
| redb 5.0, every 32nd commit durable | 15.0 | 3.6 | 317 | 2,585; 194 | Refused to open |
| fjall 3.1 | 8.3 | 30.7 | 59 | 1,189; 385 | Five refused to open, one had errors |
| **fjall with separate values** | 8.9 | 6.5 | 223 | 945; 534 | Refused to open |

LMDB is the fastest, but a damaged cache must not stop a node, and without syncs a power loss can damage it. redb keeps nothing across a crash without an fsync, and wrote 2.7 times as much.
A ring of files with an index in memory would be cheaper than all of them, but it costs memory for each idle process, and is our own code. It was not built.

An LSM tree has no size limit. So the latest and the retained states each have two keyspaces, and the older is deleted when the newer is full. Any failed write deletes the whole store.

## What a record proves

Only that this unit had that state in memory. Each way in which that is not enough has a check, a test and a mutation in `scripts/mutations/local-states.toml`.

| Doubt | Check |
| --- | --- |
| The bytes are damaged or another unit's | HMAC under a key derived from the node's |
| The network has recovered from a loss since | The history id is in that key. |
| The log differs, after a restore that recorded no recovery | The log hash must be that of a certified entry. |
| The state follows from a false checkpoint | It keeps that checkpoint as its parent and origin, like a state in memory, and the number of its process's revocations. Any further one rejects it. |
| Its outbox is not delivered | It is used only below the `Replay` slot. |
| Its last checkpoint never counted, and no member would submit it again | It is not written before. |

Comparing slots instead of counting revocations would keep more records, but a revocation also ends true checkpoints, which a record may name as its parent.

## When to write

| Rule | Why |
| --- | --- |
| Not after each slot | 180,000 executions a second at 37 µs per write would be 111 µs per message. This is arithmetic. |
| After 16 slots, or 30 s after one | 13,900 writes a second of 1.5 kB at the standard load. Their threads take 0.51 cores, or **8.5 µs per message**. A load in the first 8 s after a restart replayed 3 to 10 slots. |
| 2.5 s after the fork | Cursors are about a second old, so a recovery starts below the newest state, and the store has no other. Two keys per process would double the space and the lookups. |
| One retained state per 512 slots | About 3 bytes per slot, for a mean replay of 256 |

A record holds the packed memory as it is. The objects of a checkpoint would need two conversions to a tree and their hashes, and would restore as a tree. That was not timed.

## Failures and wrong guesses

- **The first version retained almost nothing of a busy process.** It wrote no state while the cursor had a `Replay` slot, and a hot process always has one. An old result took 58 ms of CPU time, as before.
  The tests' processes sent no messages. Retained states now ignore the cursor.
- **A local state can be worse than none.** A tentative load fails at a checkpoint that it crosses. In a seed with a checkpoint every 16 slots and constant eviction, p99 stayed at 1.5 to 5 s instead of 131 ms.
  That cause comes from the code; the seed passes since a state before a checkpoint gives way to it.
- I expected 15 µs for a lookup with its MAC and decoding. It took 40 to 55 in a wave, and more in batches of one. A profile was flat. fjall spreads its limit of open files over many shards of a cache, so a limit of 64 probably reopened
  files; it is now up to 2,048, and the pool has four threads instead of ten.
- **A panic did not delete the store.** The hook that wrote the marker first called the node's own, which aborts, and no test had a panic. Damage that panics a read or a compaction would have ended every start.
  The node's hook now writes the marker, within its exit timeout.
- **A damaged manifest ended a start.** Of 3,256 copies of a small store with one changed byte, four aborted the process while it opened them: three assertions, one on the compaction thread, and one failed allocation.
  All were in a manifest, whose checksum fjall writes but does not compare. The unit now compares it, and none of 5,049 copies aborted or hung. Catching the panic is no option, since a release build aborts.
- **A slow disk lifted the limits of memory and space.** fjall stalls writes at four sealed memtables, but its one worker both seals and flushes them. While it waited for an fsync, the active one grew, and counted for no disk space.
  The writer now seals it, and waits while two are unflushed. On a saturated machine, the test of the size limit failed in 14 of 18 runs before and in none of 18 after, run alternately. The cost at full load was not measured.
- A hung disk would have stopped every load, which had never needed a disk. Lookups have a pool of their own and a timeout.

## Not built

- A timer that falls due after a restart executes the last slot again, so it cannot use the latest state, and replays from a retained state or a checkpoint.
- States above 4 MiB are not written, and others are written whole.
- The store does not remove the records of retired processes or of shards that the unit has left. They leave with their keyspace.
