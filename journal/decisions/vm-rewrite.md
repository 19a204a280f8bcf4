# The deterministic rewrite

## Problem

Engines differ in NaN bits, stack limits and the names of traps, and a JavaScript verifier must repeat
our rewrite exactly. Earlier prototypes timed a hot auction message at 164 ns unmetered, 195 ns with
Wasmtime's fuel (engine-specific), 240 ns with our own pass, 372 ns with radix-wasm-instrument (a flat
price for bulk operations) and 1,034 ns with finite-wasm. So the pass is our own.

## Choices

These were argued, not timed against their alternatives.

- **Append only.** Helpers are appended functions and not imports, so no index moves and instructions are
  copied as bytes. A second implementation needs an instruction decoder, and no validator or encoder.
- **The final fuel decides.** A guest cannot read its fuel, so exhaustion is a comparison after the call.
  Checks are then needed only at entries, loops and returns from calls, and host calls count their fuel in
  the host without touching a global.
- **Frame size from the instruction count.** The usual measure, operand stack height, needs type checking,
  and does not bound what an optimizing compiler spills. Locals plus a sixteenth of the instructions does,
  once multi-value is refused. Guests run on a private 33 MiB stack, so the calling thread's size is irrelevant.
- **Globals cross the boundary as integers**, since JavaScript numbers need not keep NaN payloads.

A throw-away JavaScript implementation of the specification on Node 20 reproduced all seven golden logs:
rewritten bytes, results and roots, with and without V8's baseline compiler.

## Compile time

The first limits were 256 KiB per function and a bound on locals times edges. We guessed that this was
enough. Compiling 16 expensive shapes (`--example measure -- compile`; single runs on a loaded machine)
showed that it was not:

| One function | First limits | Change | After |
| --- | --- | --- | --- |
| 585 / 2,340 nested loops (4 / 16 kB) | 0.6 s / 33 s | Loop depth at most 64 | 4 ms at the limit |
| 2,902 expressions, each used twice (64 kB) | 8.9 s | Cranelift's optimizer off | 0.29 s |
| 13,106 indirect calls (66 kB) | 1.6 s, and four times that size was accepted | A weight per instruction | 3.9 s at the limit |
| About 2,900 live locals in a loop (31 kB) | 6.9 s | None | 7.2 s at the limit |

The second row has two locals, so no static count sees it; value numbering is the likely cause. Turning the
optimizer off cost nothing that we could measure: a hot market message took 1.19, 1.26 and 1.13 µs with
it, and 2.00, 1.21 and 1.20 µs without, in alternate runs. Compute-heavy guests were not compared.
The single-pass register allocator took 2.09 µs in one run, so it stays off.

The last row remains, because a tighter bound risks refusing real interpreters. The Rust examples cost
1.6 to 2.0 units per byte, so 8 MiB of such code uses half of the module limit.
