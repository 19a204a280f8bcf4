# Standbys

## Problem

A lane that lost four or five validators had no [two snapshots](new-validators.md). Its substitutes replayed its history, at about a minute per 600 MB. After the loss of all five they also had to index it before one could lead.

## Options

| Option | Covers | Cost |
| --- | --- | --- |
| Sign and archive snapshots, as [modelled](validator-model.md) | Four. With five lost, the index still takes the whole history. | A second kind of archive file, for gigabytes of row files; equal heights or a second comparison |
| Each validator keeps a signed copy of another's snapshot | Four | The same transfers, and a second set of row files |
| Lead with a partial index | Five, except for cold processes | Every lookup needs a third answer. |
| Seven validators | Four and five | Two more nodes verify every signature, 12 µs per message. |
| Two nodes keep an index and an old snapshot | Four and five | Chosen. Only this one was built. |

A **standby** runs a new validator's first steps now and then: it downloads two snapshots, joins them by a replay, and stores the result. It also decodes each segment that it seals, for the index.
A new validator without two sources already started from its own last snapshot. So no packet, file or rule of safety is new, and the model of validators is unchanged. The snapshots got [their own model](deletion-models.md) later.
The registry picks the standbys as substitutes once fewer than two validators are left. The other substitutes take their snapshots as sources, which makes a standby one of the nodes of which at most one may lie.

A refresh is due after blocks of four times the snapshot's size. The replay after a loss therefore follows the size of the state, and not the age. With row files of a gigabyte, that is up to 4 GB of blocks, and no longer seconds.

## Measurements

In the simulator, with 20 files and deletion, a message is assigned within 5 s of the erasure of four or of five validators, and no node replays from height 1. Without the refresh some do.

`scripts/measure-archive.py measure-age --rate 15000 --seconds 10 --erasures 0` killed all five validators of a lane after 1.6 million messages in two lanes: test profile, load average 130, one run.
The lane had a leader 2.5 s after the rollback, and the slowest bid took 6.2 s. That history is short, and the earlier code was not run on it.

The cost was not measured. By the [follower's stages](validators.md#result), decoding and indexing add about 2.5 µs per message of that lane, so 0.1 to 0.3 µs per message of 20 lanes on the 40 standbys of 100 nodes. The tier's indexes grow by two fifths.

## Not covered

If the standbys are lost together with the validators, the lane still reads its whole history. They were first chosen by a hash alone, which put both into one site with two validators for some lanes. They now go to the sites with the fewest (`four_validators_or_standbys_are_outside_each_site`).
