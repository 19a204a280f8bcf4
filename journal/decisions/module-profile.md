# One module profile for three engines

## Problem

Three faults of 0.1.0 had one cause: validation accepted more than the engines could run.

- 1,000 locals assigned inside 3,850 nested `if`s (28 kB) took Cranelift 23 s and 7 GB, and killed every member of
  the committee at each start. The compile cost had been calibrated for time only.
- A `br_table` with 65,521 targets passed validation. Wasmtime and V8 refuse it, so units recompiled it ten
  times a second and `audit` failed for ever.
- V8 on Node 20 refuses `sub final` types and padded `memory.copy` indexes, and the TypeScript verifier called
  the honest log invalid.

Such modules may be stored already, and some of them ran. Stricter validation alone therefore fixes nothing.

## Options

| Option | Verdict |
| --- | --- |
| Refuse expensive modules, stored ones too | Breaks the replay of modules that 0.1.0 ran |
| Compile in a child process under `RLIMIT_DATA` | A hard bound, but a library cannot re-execute its host program, and the module still would not run. Not built. |
| Fall back to wasmi | At most 2.8 s and 225 MB to translate any shape, but it needs a second instance, memory and rollback implementation. Not built. |
| Keep the locals of expensive functions in memory | Removes only one of the superlinear terms. Not built. |
| **Fall back to Winch** | One configuration line, the same runtime, and linear cost. Chosen. |

Single functions at the largest size that 0.1.0 accepted (single runs on a busy machine, peak resident size):

| Shape | Cranelift | Winch | wasmi | V8 Liftoff | V8 TurboFan |
| --- | --- | --- | --- | --- | --- |
| Merges of 1,000 locals | Above the 6 GB limit | 0.03 s, 64 MB | 0.01 s, 23 MB | 0.15 s, 153 MB | 2.6 s, 933 MB |
| Merges of 30 locals | 24 s, 2,384 MB | 0.4 s, 171 MB | 0.06 s, 65 MB | 0.2 s, 154 MB | 2.5 s, 487 MB |
| 2,855 live locals in a loop | 11 s, 1,008 MB | 0.02 s, 49 MB | 0.00 s, 19 MB | 0.05 s, 44 MB | Above 60 s |
| 131,069 square roots | 3.7 s, 616 MB | 0.3 s, 115 MB | 0.07 s, 45 MB | 0.06 s, 58 MB | 13 s, 4,654 MB |

The price is a second code generator that any uploader can select, and slower code for those modules.
The differential tests run on both.

## What failed

- **Winch is not linear either.** It zeroes each local with a store, and four bytes declare 10,000. 13,347 such
  functions gave 1 GB of code and a peak of 3.9 GB. The node-local rewrite now drops unused locals: 146 MiB.
- **The first estimate for Cranelift missed a term.** It counted instructions and values times edges, and a switch whose
  blocks have results passed it at 5.4 GB. Such a result appears to be a variable with a table over all blocks.
  Loads were also priced at a quarter of their cost. After both corrections, a random search over 700 compositions
  of nesting, statement and local count found at most 707 MB for one function, against 260 MB predicted. So the slow
  pool has two threads. The bound rests on that search and is no proof.
- **An engine keeps its compiler's buffers**, one per thread at its largest size (from reading Wasmtime's source).
  Each module is now compiled by a temporary engine.
- **TurboFan is quadratic in plain calls and stores**, so no limit that real programs meet bounds its time. It runs in
  the background and delays no result, but its memory can end a browser tab. Uploads are therefore limited to a quarter
  of the old function cost. The largest functions of SQLite, QuickJS and CPython, as published on npm, cost 119,000,
  100,000 and 234,000 of the 524,288 allowed. Lightning CSS has functions above it, in a module that is too large anyway.
- Refusing large branch tables was the first plan. A stored one would have left processes that take messages and never
  run, so the rewrite splits the table instead.

## Other instances

| Instance | Fix |
| --- | --- |
| `ref null func` as a table's type; a padded `memory.fill` index | Normalized |
| More than 100,000 exports, which V8 refuses | Dropped before V8 validates |
| wasmi refuses branch tables of some 240,000 targets | The same split |
| The Rust verifier called a log invalid if its own validation refused a registered module | No verdict |
| Several slow modules compiled at once and added their peaks, also on storage nodes that check fraud proofs | One at a time |
| A table of 65,536 functions was not counted in the instance pools' memory | Counted |
| The reference host failed on a handler that is an import | Fixed in the test host |
| Recursion with 1,000 operands per frame exhausts V8's default stack | Still no verdict; the error names the remedy, which a test runs |

A throw-away mutator changed bytes in every section and wrote random unreachable code. Validation accepted 18,602 of
its modules. Cranelift, Winch, wasmi and V8 compiled all of them, and both rewrites gave the same bytes.
