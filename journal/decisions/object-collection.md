# Freeing checkpoint objects

## Problem

A 150 MB state that changed all over 15 times left 1.8 GB of objects, for ever.

## Which checkpoints to keep

Any state can be recomputed, so the choice trades disk for replay time.

| Option | Verdict |
| --- | --- |
| Only the latest | A full verification splits its work at checkpoints, and a `segment` bundle starts at one. Both would become serial replays from slot 1. |
| Exponentially thinned | The same loss for old slots, even where checkpoints cost almost nothing. |
| **The last two, and older ones within 256 bytes per slot** | Chosen. That is about the size of the log itself, and early checkpoints are within it by construction. The rule is greedy from the oldest, so repeated collections agree. |

Root objects name their process and slot, so a holder finds them without an index. It must not trust them: one
compute unit could upload roots with high slots and have the true states freed. So it asks for the counted checkpoints.
Roots above the last counted one are kept, so a dishonest unit can still fill a disk, as it could before.

## Uploads in progress

A root is uploaded last, so the leaves of an unfinished checkpoint look like garbage. Worse, a put that finds its object
already stored writes nothing, and later checkpoints assume that the object is there. Reference counts would need a
durable update per object and per checkpoint. Instead the store remembers the hashes of all puts of the last three to four
periods, and checks them again under the write lock before it removes a pack.

Packs are rewritten by appending their live objects to the active pack, so the format and the index are unchanged, and
a crash leaves at worst two copies.

## Result

One storage node and three compute units, development profile, on a shared 32-core machine with a load average near 100.
`example:stress` got `grow 150000`, then 15 times `dirty 80000` and a message that uses all its fuel. The objects peaked at
2,211 MiB when the uploads ended, and were at 305 MiB 75 s later. The peak is the protected minute of uploads. An earlier run
peaked at 1,887 MiB and was stopped at 612 MiB, 75 s after that.
