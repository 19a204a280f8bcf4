# Checkpoints of large states

## Problem

A process with 512 MiB, whose messages each changed 320 random KiB, caused 158 times that in checkpoint traffic. A changed KiB cost its leaf of 16 KiB and
a part of its group, and each of three members sent that to each of three holders.

After a burst of such writes, the loss of two members stalled the process for 60 s. The burst had left its last checkpoints counted but unstored, and the
substitutes' replay waited for the paced upload of each one that it crossed.

## Traffic

| Option | Verdict |
| --- | --- |
| Smaller leaves | Changes every state root. Not built. |
| One member uploads, and the others skip a holder that has the new root | One lying member could store only roots, and no checkpoint would be usable. Not built; a test covers that lie. |
| The others wait for a timeout | Needs a constant that fits states of every size. Not built. |
| **Each member begins with another holder, and asks every holder for every changed hash** | No timer and no trust. It costs 33 bytes per object, member and holder. |
| Differences from the previous state's bytes, or zstd with them as its dictionary | Smaller, but the unit would keep every replaced leaf until the next checkpoint: up to twice the state. Not built. |
| **Differences from a 32-bit fingerprint of each chunk** | 4.3 KiB per MiB. The holder checks the object's hash, so a collision only costs a whole leaf. |

Bytes that all storage nodes received per written byte, for 200 messages of `dirty 320; spin 10000000` after a first checkpoint, which gives 11 more. The runs alternate
between the release build of `aefc3b0d` and a development build, on a machine with a load average of 100 to 300.

| | `aefc3b0d` | Now |
| --- | --- | --- |
| The first checkpoint, 540 MB | 4,846 MB in each run | 1,627 MB in each run |
| Per written byte | 132 in each run | 4.9, 4.7, 4.3 |
| Uploads of the three members, of 33 | 33 in each run | 12, 12, 16 |

- The first row has no differences, so it is the gain of the order of holders alone: 3.0 times. The remaining 9 or 10 times are the differences, and the skipped uploads together.
- A skipped upload saves little here, since random chunks rarely change twice. But each checkpoint changed 84 MB of leaves, which exceeds the queue's limit, so that machine skipped
  over half of them. The old code, with a limit of 32 states of any size, stored all.
- The holders still write whole leaves, and the meters still charge them. Storing differences would make each object depend on a chain of others, which the collection would have to follow.

## Waiting

Only hashing now precedes the next slot. One queue for each chain of checkpoints uploads in the background, for execution and replays alike, which replaced their two rules.

- A skipped checkpoint is submitted only after the next stored one. Otherwise the last that counts would be unusable during a burst, and a restore steps back by doubling distances.
- The queue keeps a large read's memory reservation. Without that, reads of damaged checkpoints could each leave a whole state behind.

The worst second after two members are killed, in s. The runs of `bench state --rate 10 --phases 10:15,40:8,10:10 --fault kill-committee --fault-at 24` alternate on a
32-core machine, and all passed their audits.

| | `aefc3b0d` | `8a63ef41` |
| --- | --- | --- |
| Without other work; the host withheld CPU time in three of the four | 59.8, 58.1 | 11.7, 17.0 |
| Beside a compiler | 59.5 | 16.7 |

That missed the target of 10 s.

## Uploads fall behind

Counters by second, on a machine with a load average of 100, showed why. The first checkpoint took 18 s to store. The next one stood for ten, so it changed most of the state and took as long. No later one counted before the kill, so the
substitutes restored the first and replayed nearly the whole log.

A holder did all of a put under one lock: the search for a copy, the compression and an fsync for each 256 KiB. Questions about hashes waited for the same lock. Now only the write is under it, and waiting puts share an fsync.
Eight threads that put 256 MiB of random leaves reached 172, 138 and 133 MB/s, against 74, 67 and 64, run alternately on a machine with a load average of 270. `bench state` stalled for 44 s there with the change and 53 s without, which means nothing at that load.

On an idle machine, `1f671c87` stalled for **6.9 and 8.3 s**, which meets the target; both audits passed. Checkpoints now kept counting during the burst, and the substitute replayed about 140 slots in 4 s after a restore of 3 s.
That build also has [one substitute instead of two](committee-loss.md), and the two changes were not separated.

Not built: a restore from the surviving member's memory. Its state counts only with a second signature, so members would have to sign checkpoints before they are stored, and the last one that counts would no longer be usable without them.

A first version of `bench state` caused no checkpoint at all: writes cost little fuel, and only fuel and slots cause one. Its messages now also run a loop.
