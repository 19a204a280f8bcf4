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

## Left open

The row files that a new validator downloads have no names, so they are outside the pool until the comparison of the snapshots ends. A download that lacks descriptors fails and frees them.
