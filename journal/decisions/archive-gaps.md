# Gaps in the archive and in the deleted segments

## Problem

A lane's files and its deleted segments were both prefixes. An accepted loss ended each for good, so the disks [filled as without an archive](../bugs/no-deletion-after-accepted-loss.md).

## Options

| Option | Result |
| --- | --- |
| Count a lost segment as deleted, so that the prefix goes on | Rejected: its reads would ask the archive instead of failing as an accepted loss, and its salvaged blocks and its neighbours in the same file exist nowhere else. |
| Start a second prefix after the last loss | Rejected: a node that gives up one file rebuilds all its deleted segments, and those before the new start would stay for ever. |
| The record of deleted segments lists the kept ones, and each pass considers them again | Chosen. A kept segment behaves as before, so salvage, repair, backups and drains need no new case. |
| Files with placeholders for the lost blocks | Rejected: nodes lose different ranges, so they could not verify each other's files. |
| Let `Start` leave a gap | Rejected for a second kind of record, so that stored logs keep their meaning. |

The store deletes only segments that lie wholly within the heights that its caller names, and the caller names adjacent redundant files. So a wrong gap or abandonment costs space and never data.
Three other paths had assumed a prefix, and would have lost the kept blocks:

- A discard took the height that a majority had reached. Reports now carry ranges.
- A base skipped everything up to the last complete file. It now ends at the first gap.
- A drain's check of full copies skipped everything up to the last deleted block.

## Model

`crates/models/src/archive_gaps.rs` has six blocks, three nodes with different segments, any gaps and abandonments, two losses of a file or a segment, repairs, refills and bases.
It takes the redundancy of a file from the model of one file. Each of its eight rules has a counterexample.

## Left open

- Up to a few files' worth of blocks stay in full copies at each loss.
- Giving up one file gave up all deleted segments of its lane, until losses became [per file](loss-per-file.md).
