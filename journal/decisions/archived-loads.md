# Loads from deleted blocks

## Problem

On separate machines, the [loss of a region](region-loss.md#separate-machines) cost 5.3, 12.4 and 31.5 s at ages of 17, 62 and 107 s. In the third loss the substitutes' loads almost stopped, while
storage's read threads used 7 to 14 cores. The run deleted blocks 5 s after archiving them, which was only a suspect.

One machine shows the same. `scripts/measure-loads.py` kills three of six units and three of eleven storage nodes under the market's load.

## Remedy

A node fetches a whole file once 128 lookups of entries have lacked its bytes within 10 s, and keeps that **local copy** for five minutes. A request for many logs now requests the chunks of 32 of them before it waits.
