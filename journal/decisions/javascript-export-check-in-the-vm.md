# The VM reads an old module's source before an upgrade

## Problem

The exporter of `e4fe83b4` omits the state of mixins, proxies and extended collections, and its export shows no trace of that. [Clients evaluated the old source](javascript-names-and-old-exports.md), and the migration checked the new program.
A controlling process uses no client, so an independent model tester reset a total of 10 to 0 by upgrading to a plain class. Only the VM sees both modules for every sender.

## Options

Only the chosen one was built, so the others have no numbers.

| Option | Result |
| --- | --- |
| The migration refuses every old export that a process sends | It misses a message that a key signs by hand, and a new module of the old release. Every plain program with a controlling process breaks. |
| Clients put a proof of their check into the payload | The same, and the log no longer has the user's payload. |
| The migration evaluates the old source | It needs the TypeScript parser, a second runtime within the process's memory limit, and a host function. A new module of the old release is still unchecked. |
| The VM evaluates the old source | Exact, but every verifier would embed a frozen engine, and a build of up to 20 s has no fuel. |
| The VM scans the old source for constructs | Chosen. It takes linear time when a module is loaded, and only for a section of version 1. |

Results depend on the scan, so it parses no JSON: two parsers differ on repeated keys and lone surrogates, and a crafted section could then convict an honest unit. A new entry mark turns it on, so stored logs replay unchanged.

The scan also refuses harmless programs, such as one with a stateless mixin or the word `Proxy` in a comment. `acceptsStateLoss` would be a poor answer to that, since it turns off the exact checks too.
So an upgrade to the same source passes: the migration's check of its own program is then a check of the old one. The second upgrade starts from the new exporter.
The VM looks at the export's first bytes to exempt `exportState`. The TypeScript client's patterns had taken a helper's method of that name for it, and are removed.

## Limits

A program can hide a construct from any scan, for example in `globalThis["Pro" + "xy"]` or `eval`. Then only the Rust client's evaluation, or the migration of a similar program, refuses.
The old exporter also misses [six unusual changes](../bugs/javascript-upgrade-undoes-unusual-changes.md). Refusing each source with `delete` or `defineProperty` would refuse most programs, with no exact check to pass instead.
