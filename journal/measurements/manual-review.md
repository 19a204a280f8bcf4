# An independent reading of the manual

A model that wrote none of the code or the manual read both at `1ca7e558`. All verdicts are model-labelled.

## A bid, from `architecture.md` alone

Every function that the 14 steps name exists in the named file, and does what the page says. But in seven places the page did not lead from one to the next,
mostly because a queue or a task lies between them. It took a search for callers to go on.

| Step | What was missing |
| --- | --- |
| 1 | The client's dispatcher task, between `settle` and `queue_message` |
| 3 | `flush` and `propose_entries`, which call `build_proposal` |
| 4 | The leader's `flush`. Three functions are named `build_block`, and the one on the page does not lead to `send_tentative_block`. |
| 6 | The callers of `send_speculative` and `send_packets` |
| 7 | `append_delivery` calls `find_quorum`, and the page suggested the reverse. |
| 8 to 11 | Which machine runs each step, and the packet `PushValidated` |
| 13 | What collects the results after `adopt_fork` |

The page now names these, and the rule behind most of them: a step that ends in a queue continues in `flush`. The same reader wrote these additions, so nobody else has tried them.

## Against the code

| Check | Found |
| --- | --- |
| Each documented `veract` command and flag against `--help`; each identifier and path in code spans against the tree; the runbooks' quoted messages; the HTTP routes; the kinds of problem | Nothing |
| About 30 commands on a cluster of seven nodes (`008e45d9`), with their JSON keys, 16 metrics, a backup and a restore of the whole network | Nothing |
| The pages' numbers against the constants of 20 crates | `limits.md` and `networking.md` lacked a scheduler's queue for storage nodes. `architecture.md` gave 200 kB/s for a failover, and the code and the known issue 128 KiB/s. |
| The table of crates against each `Cargo.toml` | `config` and `interface` stood above crates that depend on them. `curve-backend` was absent. |
| The node's loop | `prepare` runs in `accept_envelope`, not in `run_round`. |
| The 24 known issues against the 32 tests with `expect_failure!` | Each issue has a test, and each test an issue. That of a missed checkpoint covers only a short log. |
| The changes since `6c43a3e7` | No page said that a displaced scheduler can stay unready for 5 minutes, or how much free space local copies need. A merge had put 27 duplicate lines back into the changelog. |
| A data directory against `storage-files.md` | `objects.refilled` was absent. |

## Against the longer manual

The pages on operations, promises, limits, policy, guests and upgrades were compared with those of `6c43a3e7`. No promise, trust assumption or row of the limits was lost.
About 20 smaller facts were in no page any more, and are back. Among them are what an administrator's rotation does to the old key, the clients' overrides of refused upgrades,
the meaning of `early_message_count`, and the scheduler's hold that ends a queue of deferred messages.

## Not checked

`performance.md` and the README's figures; `protocol.md`, `vm.md`, `vm-legacy.md`, `proof-files.md` and `failure-scenarios.md` of the specification, beyond their identifiers; the
TypeScript and Python clients beyond their names; and the behaviour under faults, which was compared with constants and comments but not provoked.
