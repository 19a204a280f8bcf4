# Bundled names, and an exporter that cannot be replaced

## Names

An upgrade identified a class by its top-level name. esbuild numbers equal names by the order of imports, and a minifier assigns them by frequency, so sorting two imports turned every sale into a refund.

| Option | Result |
| --- | --- |
| Refuse if the old class's source now has another name | Misses an exchange in which both classes were edited. |
| Require an id in each class | Running processes have none, and every program pays for it. |
| Trust no name | Each edit of two classes fails. |
| Distrust only the names that bundlers generate, and match those by a fingerprint | Chosen. What stays ambiguous is refused. |

The way on is `static previousNames`, keyed by the old program's id. A call in `migrate` came too late, since objects of two unknown classes are by then indistinguishable, and would apply again in the next upgrade.
The first test for a minified file, more than half of its names short, missed a file with two short names of four. It is now a third. A tester then exchanged `EntryV1` and `EntryV12`, whose stem had seemed to be `EntryV`.
A minifier renames private fields too, and two mixins can have one private name. Those values are withheld for `migrate` if the classes' fingerprints differ, or their order does.

## Modules of `e4fe83b4`

Their export shows no trace of what it omits, so it seemed that only their source could tell. [A comparison of the heap](javascript-export-check-in-the-vm.md) has since replaced the checks of this section.

| Option | Result |
| --- | --- |
| Refuse every export of version 1 | Simple, but burdens the many plain programs. |
| Patterns in the source | Cannot tell a stateless mixin from another. The TypeScript client, which has no engine, uses them. |
| A route of the gateway for TypeScript | Any upload could make it run a build of 20 s, and the client would trust its word. |
| Evaluate the old source in the new engine, and list what only the new traversal reaches | Chosen for the other clients. |

The long run of the random programs added one entry to that list: an object that only a built-in one refers to, which version 1 copies.

A controlling process uses no client, so the migration applies the same list to its own program. With a flag in each client, a user would have had to accept twice. The acceptance is therefore a static field of the new class, which both checks read.

Version 2 of the export starts with the mark of version 1 and an invalid tag. With a mark of its own, an old module would have passed it to `takeBytes`.
The old engine, parser and runtime are embedded, 1.3 MB, so `veract source` still reproduces those modules, and the tests build real ones.
