# Fitting QuickJS to the VM's stack, fuel and compiler

A prototype with an unchanged QuickJS recursed 60 frames deep, took 5,300 fuel per loop iteration, and needed 2.6 s for a first spawn. The edits below are applied to the crate's source at build time.
Times are from a 32-vCPU machine with a load of 60 to 90, so only fuel and depths are exact.

## Recursion

The VM charges a frame one unit per 16 instructions of its function, and the interpreter has thousands. Raising the limit sixteenfold would let an endless recursion of small Rust functions exhaust a browser's
stack, and so leave it without a verdict. Instead the interpreter returns at each call instruction, and a small function performs the call. Getters, proxies and generators still call from inside it.

| Build | Plain calls | Constructors | Through `map` | Async functions | Getters |
| --- | --- | --- | --- | --- | --- |
| Prototype | 60 | | | | |
| Returning interpreter, `-O2` | 1,000, the engine's own limit | 800 | 440 | 380 | 40 |
| `-Os` | | 820 | 580 | 440 | 40 |
| `-Os -fno-inline-functions`, chosen | | 840 | 560 | 500 | 80 |

Depths are in steps of 20. Without its own limit, plain recursion reached 1,452 frames and then failed without a stack trace.

## Fuel per opcode

A loop iteration cost 4,600 fuel, about 400 per opcode, and most of that took no time. A `switch` compiles to one nested `block` per case, and the VM counts every `block` at each dispatch.
Fourteen groups of about 16 opcodes brought the iteration to 1,770 fuel. The first version missed the comparisons, whose cases come from a macro, and failed with an invalid opcode.

## The cycle collector

Filling a map in steps of 20,000 entries cost 244 million fuel per step, except when the collector ran: it then added 420 million at 440,000 entries and 940 million at a million.
From about 2.2 million entries it would exceed the default limit. The slot would roll back, and every later message would start the same collection.

It now sees only objects that are younger than the last 4 MiB of growth, and never those of the image. A cycle that becomes garbage later stays until an upgrade. Not collecting large heaps at all was simpler,
but would leak every short-lived cycle, such as a closure that names itself.

## State per process

QuickJS's arenas write 4 KiB for each size class, so they are off. The build fills the heap's free blocks, so that a process's objects are adjacent, and each call zeroes its stack. These three were not measured apart.
Giving the image's atoms no reference counts took a busy auction from 24 to 21 KiB and a new one from 14 to 11, in a build that also changed its inlining.

## Compilation

All JavaScript modules have the same code, so the VM shares one compilation between modules that differ only in data. A further script then loads in 43 to 80 ms instead of 1.0 to 1.1 s.
For the first, compute units and verifiers start on Winch while a background thread runs Cranelift.

The engine was assumed to compile with Cranelift, but at `-O2` it exceeded that compiler's cost limits and silently stayed on Winch. A test now waits for the optimized code.

| Market in the harness: 4,000 processes, 72,000 messages, one run each | Compiler | Thread CPU per message | Fuel |
| --- | --- | --- | --- |
| Rust | Cranelift | 6 µs | 5,400 |
| `-O2`, 1,139 kB | Winch | 52 µs | 100,000 |
| `-O2 -fno-inline-functions`, 837 kB | Cranelift | 50 µs | 114,000 |
| `-Os`, 765 kB | Cranelift | 38 and 43 µs | 109,000 |
| `-Os -fno-inline-functions`, 740 kB | Cranelift | 52 µs | 122,000 |

`-Os` alone is faster, but misses 500 frames of async functions. Marking only their call path as not inlined was not tried.

## The market on a cluster

The target was a p99 within 1.5 times that of Rust at 20,000 messages/s, and it was missed. Six alternating pairs of 15 s, with 200,000 processes and a load average of 33 to 130 from other work; every audit passed:

| | p50, ms | p99, ms |
| --- | --- | --- |
| Rust | 267, 101, 67, 200, 32, 31 | 958, 1,092, 349, 586, 131, 195 |
| TypeScript | 168, 1,346, 18,815, 571, 64, 2,879 | 3,186, 7,360, 52,520, 4,489, 995, 8,928 |

Three other TypeScript runs with the hot auction had a p99 of 6.7 to 12.6 s, and the best one 335 ms. Without it, one pair had 333 ms against 68 ms, so that auction is not the only cause.
A compute unit's two lane threads had 91% of its samples, and got at most 63% of a core each. Guest code had 37% of the samples, and copying and comparing memory 13%: a process has about 20 chunks to load, and
reference counts mark many more as written. Not tried: a native dispatch without the `Context` and `Sender` constructors, and packing a chunk as its difference from the image.

A release build of `eb29c8f8` on an idle machine also missed it, in three alternating pairs of 20 s:

| | p50, ms | p99, ms | CPU per message, µs |
| --- | --- | --- | --- |
| Rust | 29, 27, 26 | 39, 34, 34 | 760, 727, 703 |
| TypeScript | 36, 55, 41 | 86, 388, 250 | 942, 930, 907 |

The first two scripts on a fresh cluster took 457 to 537 ms there, and the next two 242 to 284 ms.
