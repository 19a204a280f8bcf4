# A pool for the store's descriptors

## Problem

A storage node kept every index run and row file open, beside 128 segments, the removed files that it frees in steps, and up to 512 local copies of the archive's files.
With 256 lanes it [stopped for good](../bugs/index-files-exhaust-descriptors.md) at the documented limit of 512 open files.

## Options

| Option | Result |
| --- | --- |
| Derive the minimum limit from the lane count | Rejected: the runs also grow with the history, so a node that has started could still stop. |
| A cache for each kind of file | Rejected: each needs its own rule for a file that is merged away or replaced under a reader. |
| One pool below all of them, which reopens a file by name | Chosen. Every removal and rename passes through it, so it gives a file's handles their own descriptors first. |
| Pool every handle, the write-ahead log's too | Rejected: an fsync on a reopened descriptor can miss an earlier write error, and the commit path would take another lock. |
| Rename removed files into a directory, so that their handles stay pooled | Rejected: a rename can fail on a full disk, which is when removals matter. |

The store gets a quarter of the open-file limit, and at most 16,384 descriptors: five eighths for the pool, a quarter for local copies and an eighth for removed files.
Whoever removes a file beyond that eighth first frees others, in the usual paced steps. A merge that waits for its next step closes its output.

## Measured

One storage node with 64 lanes and a limit of 512 took over 150,000 compressible messages of 100 KB, on a memory file system of a loaded machine. Its descriptors were counted in `/proc` every 50 ms.
Their peak was 130 after 5,000 messages, and 156 from at most 50,000 on. It then had 480 index runs and 2,580 segments. The compute units peaked at 47.
With 256 lanes the network timed out under that machine's load, and the speed of reads was not compared.

## Left open

The row files that a new validator downloads have no names, so they are outside the pool until the comparison of the snapshots ends. A download that lacks descriptors fails and frees them.
