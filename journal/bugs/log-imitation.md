# Payloads that imitate records

## Problem

Write-ahead log files are recycled without being cleared. In release 0.1, a record's checksum was salted
with the file's sequence number, which anyone can predict. A client could therefore store a payload full of
records for future sequence numbers. When such a file was reused and the true records happened to end where
an imitation began, recovery replayed it: of 500 starts, 8 were refused for good and 3 replaced a lane's
Raft metadata. With small files, the test `payload_in_a_recycled_file_is_never_replayed` hits it on the
release at the 157th start.

## Options

None was timed; the costs are counted.

| Option | Verdict |
| --- | --- |
| Zero a file before reuse | Doubles the bytes that the log writes, which is what recycling avoids. |
| Write a terminator after each batch | A torn write can keep the batch and lose the terminator. |
| A random salt for the CRC | Free, but a CRC is linear and has 32 bits, so one guess in 4 billion succeeds. |
| A keyed hash per record | Hashes every byte once more on the commit path. |
| **A random 128-bit nonce at the start of each record** | 16 bytes per block. The nonce is drawn after the old bytes were written, so it need not stay secret. |

The nonce comes from the `Disk`, so the simulator stays deterministic.

## Upgrade

Version 1 files stay in the chain and are recycled like any other, so there is no rewrite to interrupt. The
only step is a file with sequence number 0 and a version 2 envelope, written atomically before anything else.
Release 0.1 reads every header before it changes a log file, and refuses that one. Relying on the first real
version 2 file was the first idea. It fails because a header is written only with the first commit.

The last version 1 file may itself end in imitations, and by structure they cannot be told from true records.
Dropping its tail would lose acknowledged blocks on every node at once. But old bytes in a recycled file are a
copy of a block that the store still holds, and a true record is never a substring of an older block. So
recovery searches the log's blocks and each lane's last 512 MiB of sealed blocks for the last record, once. Only
on a match does it look for the others. This misses an imitation whose block was truncated, is damaged or is
older than that, and one that release 0.1 has already replayed.

## The other formats

| Format | Finding |
| --- | --- |
| Object packs | **The same fault.** After a torn write, the next put overwrote the torn record, and what remained of it was scanned at the next start. Incompressible objects are stored as they are and the salt is 0, so a process could plant any bytes under any hash. A later put of the true object was then skipped. Now a pack with a torn end is closed, and reads hash the object. |
| Segments | The footer is found from the end, so truncation can expose a payload as a footer. It would have to contain the Merkle root over its own block. Frames are salted with that root. |
| Index runs | Also found from the end, but rows hold only hashes, slots and offsets. A footer needs 68 chosen bytes in a row. |
| Manifests, snapshots, the registry cache | One value from offset 0, replaced atomically. |
| Proof files | Parsed once from the start, with length prefixes. |
