# The printed safe retry signed another message

**Found by** independent model testers of the core and of the interfaces. `spawn --scheduler`, repeated with its printed `--nonce` and `--expires-at` after a scheduler was added, made 12 to 15
processes out of 8. `send --data-json` ran twice after an upgrade. A stored `set-controller` was called invalid once its controller had been retired.

**Cause.** A retry built the message again from the network's present state, and ran the command's checks before it looked for the first copy.

**Fix** (`cli/src/retry.rs`). A message is a template, which the arguments decide, and a binding: the shard or the module that it took from the network.

- Half of a generated nonce is a hash of the binding, the template and the expiry. A retry tries all shards and modules against it, and so gets the same bytes without asking whether
  the first copy is stored. That also covers a copy that is still in flight. It repeats no check, and a changed argument no longer matches.
- With a nonce of the caller's choice, the command lists the bindings that an earlier attempt can have found, and asks a storage majority for each one's message.

| Rejected | Reason |
| --- | --- |
| Print further options, such as the shard | Scripts that follow the docs pass only the two, and a caller's own nonce has no printed options. |
| Keep signed messages in a local file | The retry may run on another machine, or follow a full disk. |
| Bisect the process's modules by slot | It misses an upgrade that was rolled back. |

A first version generated a plain random nonce beside `--expires-at`, and an independent model tester of the fix ran such a message twice. It now does so only for a message without a binding.

**What is left.** With a caller's own nonce, a first copy that has no slot yet cannot be seen, so a change of the network in those seconds still gives other bytes. Nothing in such a command names the first binding.
`retry_with_an_own_nonce_takes_the_slot_of_a_first_copy_in_flight_across_an_upgrade` is the expected failure.

**Tests.** `client_commands/retries.rs`, each case with printed and with own options.

**Cost.** None without `--nonce`. With it, one round to a storage majority. With an own nonce, `spawn --scheduler` also replays the registry, and `--data-json` to a process with a
controller reads up to 11 minutes of its log. A generated nonce has 32 random bits, beside an expiry in microseconds. So two equal JSON messages with one `--expires-at` merge with a probability of 2^-32.
