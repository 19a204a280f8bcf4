# Checkpoint interval, as the verifier sees it

## Problem

The interval sets the cost of a `segment` verification, the size of a bundle or fraud proof, how many
cores a `full` verification can use, and how much state storage holds. The targets are 1 s for a
segment and 30 s for 20 million slots. A fraud proof has to fit the 24 MiB that the network publishes.

## Measurement

A local cluster (2 schedulers, 3 compute units, 3 storage nodes) wrote 400,000 slots to one `stress`
process with 16 MiB of incompressible state. A quarter of the slots were client messages from 10,000
keys. The others were deliveries that each changed a random KiB, so nearly every checkpoint is a full
copy: the worst case for storage. Only `checkpoint_slots` varied. The 32-core machine was shared, with
a load average of 100 to 180, so CPU time is the more reliable figure. Each cell spans three runs.

| Interval | `segment`, wall s | `segment`, user CPU s | `full`, wall s | `full`, user CPU s | Bundle, MB | Objects per node, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 0.35 to 1.09 | 0.3 to 0.5 | 4.6 to 6.1 | 5.6 to 5.8 | 17.1 | 1,063, at 55 of 80 checkpoints |
| 20,000 | 0.20 to 0.40 | 0.4 | 0.6 to 0.9 | 4.8 to 5.2 | 18.1 | 632 |
| 100,000 | 0.60 to 1.21 | 1.1 | 0.9 to 1.4 | 4.1 | 23.6 | 86 |
| 400,000 (none to start from) | 1.39 to 1.63 | 3.6 to 4.0 | 1.6 to 2.0 | 3.9 to 4.4 | 29.0 | 49 |

At 5,000 the committee had not finished publishing when the runs began, and they competed with it.
The object sizes exceed 16 MiB per checkpoint by up to three times, which exposed a race: the store
looked for an existing copy outside its write lock, so it kept one per committee member. That is fixed.

## Choice

20,000. Below it, the download of the state dominates a segment, so a shorter interval gains almost
nothing and multiplies the stored objects. At 100,000 a segment is at the 1 s target, and a bundle for
this state is near the publication limit. A network whose processes rewrite large states should raise
the interval and accept that.

## Wrong guess

I expected a log without checkpoints to verify many times slower. It took about twice as long here:
signatures are most of the work, and pages are checked on all cores whether or not execution is split.
Sequential execution, at about 4 µs a slot, is the limit only on long logs.
