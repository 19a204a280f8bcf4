# A JavaScript module is a snapshot of the engine, with its source

**Problem.** A third of the 367 lines of an order book, an escrow and an auction in Rust were ceremony, mostly for replies, and each needed a wasm32 toolchain.
A prototype ran QuickJS with the script as the spawn payload. An idle process took 58 KiB, because each compiled its own copy of the script, and an upgrade had no way to name new code.

**Decision.** The command line runs the program's top-level code and constructor in the engine, and stores the memory as the module's data. The VM and both verifiers need no change.

| | Script in the spawn payload | Snapshot in the module |
| --- | --- | --- |
| Idle process | 58 KiB | 5 to 21 KiB in the market; 35 KiB for an auction after 20 bids and its close |
| Module | 926 kB, once | 1.0 MB for each script |
| A process id commits to | The script | The script, through the module hash |
| A syntax error shows | In slot 1 | Before the upload |

The price is that top-level code has no time, so `Date.now()` there fails the build. A constructor with parameters is refused for the same reason, and `init` takes them.

**The source.** A custom section has no effect on results, so anyone could attach an innocent source to other code. `veract source` therefore builds the section's files again and compares
every byte. It also refuses files that nothing imports, and paths that leave the directory. The build must be deterministic for that, which is why it runs in an interpreter: wasmi needs no compilation of the
engine, and a whole `veract build` took 111 to 173 ms on a machine with a load of 70.

**TypeScript.** Types are replaced by spaces, so positions stay and stack traces need no source map. Plain blanking changes the meaning in a few places, which `tests/syntax.ts` lists: a removed
statement between two lines without semicolons, a return type over several lines before `=>`, and a field called `get`.

| Parser | Result |
| --- | --- |
| oxc as a dependency of the binary | 57 new crates, or 36 with an older `textwrap`; with wasmi, 7 CPU-minutes on a loaded machine. It changed the features of `hashbrown` and the version of `allocator-api2`, which rebuilds Wasmtime. |
| oxc as a committed WebAssembly module, run by wasmi | 506 kB, and no new crate besides wasmi |

The second has two more advantages. The engine hash covers it, so an install without `--locked` builds the same modules. And deep nesting is a trap: the native version needed a thread with 2 KiB of stack per source byte.

**An error after an `await`.** The VM rolls the reply's slot back, which also undoes the removal of the pending request, and nothing tells the process. Three ways to notice it were considered, and none was built:

- A default timeout would wake the code again. But then the natural `catch { refund }` pays twice after a long pause, so timeouts are optional.
- Running the continuation in a timer would separate it from the reply, but costs a slot and leaves the message's cascade.
- Committing an uncaught `RequestError` would be a second rule beside "an error rolls back".

So such an `await` stays pending, and an upgrade names its slot until `migrate` abandons it.

**Upgrades.** The old code cannot be fixed, so its export never refuses a value. It marks what it cannot keep, and the migration fails only if a mark is still reachable after `migrate`.
Top-level variables would be reset silently, so the build stores a digest of each and the export reports those that changed.

| Graph writer and reader | Fuel for 100,000 map entries of two objects each | Traced run |
| --- | --- | --- |
| In JavaScript, over native primitives | 49.6 billion, close to the limit of both steps | 27 s |
| Native, with repeated names and headers as indexes, and no table entry for an object with one reference | 2.4 billion | 5 s |

The times include filling the map.
