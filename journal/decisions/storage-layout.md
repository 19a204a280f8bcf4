# Storage layout

## Problem

Blocks interleave the entries of 50,000 processes per lane. Replay reads one process; refill,
repair, feeds, assignments and signature provenance read whole blocks. The budget is about 1 µs of
CPU and 300 bytes per entry at 600,000 entries/s, and 100 ms for 50,000 slots of a process with a
fifth of its lane.

## Order, frame size and codec

`crates/log-store/benches/layouts.rs` in commit 8cb3e8d lays out one segment (141,000 synthetic market
entries of 211 bytes, blocks of 300) each way and checks the bytes that it reads back. It is an
in-memory prototype: the times are decompression and copying, without system calls, decoding or
indexes. One run on a busy 32-core EPYC VM, so only large ratios count.

| Order | Frame | Codec | Bytes per entry | Compression, µs per entry | µs per slot at 20% / 1% / 0.1% of the lane | µs per block |
| --- | --- | --- | --- | --- | --- | --- |
| Block | Whole block | LZ4 | 149 | 0.25 | 0.49 / 7.2 / 18.8 | 43 |
| Block | Whole block | Zstandard 1 | 131 | 0.44 | 0.63 / 9.5 / 25.9 | 67 |
| Block | 16 KiB | LZ4 | 155 | 0.25 | 0.50 / 4.2 / 7.1 | 42 |
| **Block** | **8 KiB** | **LZ4** | 159 | 0.25 | 0.47 / 2.9 / 4.0 | 113 |
| Block | 8 KiB | Zstandard -1 | 142 | 0.40 | 0.85 / 5.3 / 7.3 | 70 |
| Block | 8 KiB | Zstandard 1 | 142 | 0.63 | 0.98 / 6.3 / 7.1 | 72 |
| Block | 4 KiB | LZ4 | 164 | 0.33 | 0.48 / 2.1 / 2.7 | 36 |
| Process | 8 KiB | LZ4 | 148 | 0.23 | 0.09 / 0.10 / 0.16 | 732 |
| Process | 16 KiB | Zstandard 1 | 125 | 0.48 | 0.13 / 0.14 / 0.23 | 1,907 |

The block column is a single read; the 113 is probably noise, given its neighbours.

Process order reads a history 5 to 30 times faster, but must gather a block from frames all over the
segment, which is 6 to 28 times slower. One damaged frame would also touch dozens of blocks instead
of one or two. Block order meets the history budget with a factor of three to spare, and every log
page and assignment needs a block for its proof, so block order wins. Its cost is that a process with
1% of its lane reads at 3 µs per slot, which is not sequential speed. Moving only such processes into
their own streams would fix that; it was not built.

A reader avoids its neighbours through one 4-byte offset per entry, grouped by process. Without
them it would decode whole blocks: at the measured 230 to 400 µs per block, 50,000 slots would take
190 to 330 ms at 20%, and about 100 µs per slot at 1%.

In the real engine, three alternating runs each:

| Frame | Stored bytes per entry | 50,000 slots at 20%, ms | 9,800 slots at 1%, ms | 1,040 slots at 0.1%, ms |
| --- | --- | --- | --- | --- |
| 16 KiB (first guess) | 178 | 28, 25, 24 | 47, 38, 48 | 24, 6.7, 6.7 |
| **8 KiB** | 182 | 31, 26, 30 | 27, 28, 31 | 3.8, 4.0, 4.0 |

Zstandard stays behind `StoreOptions::compression`. Hashes and signatures do not compress, so it
saves only 11%.

## Indexes

A general key-value store would take two writes per entry; that option was not measured. Instead each
segment gets one sorted run, and eight runs of equal span merge into one, in bounded steps. The runs
cost 17 bytes per entry, 12 of them for message ids, which are cut to 6 bytes and confirmed against
the block. Sealing, compression and merging together cost 0.5 to 0.95 µs per entry.

The unsealed tail has no hash tables. An append pushes two 32-bit fingerprints per entry (74 to
100 ns per entry for the whole append), and a lookup scans them (24 to 55 µs with the runs). Cold loads later made those scans half of
the read pool's CPU time, so each fingerprint now links to the previous one of its bucket.

## Growth with history

| Entries | Load average | Unsealed | Restart | Peak memory | Absent message id |
| --- | --- | --- | --- | --- | --- |
| 4 million, three runs | 16 to 23 | 42 MB | 169 to 273 ms | 336 to 429 MiB | 24 to 55 µs |
| 24 million, one run | 72 | 118 MB | 648 ms | 866 MiB | 118 µs |

Restart takes 4 to 6 ms per unsealed megabyte at both sizes. The long run shared an overloaded
machine, and its memory is consistent with lanes at the backlog limit (see write-ahead-log.md). It
does not show by itself that memory is flat; that needs a quiet machine.

## Repair

Block hashes live in the segment, so a lost file loses the means to check single blocks. The
manifest therefore holds each segment's last root, and a rewrite must reproduce it. The first scrub
read only index pages; a seeded test showed that a damaged index file could go unnoticed until the
next restart, so it now opens each footer again.
