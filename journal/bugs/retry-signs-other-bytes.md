# The printed safe retry signed another message

**Found by** independent model testers of the core and of the interfaces. `spawn --scheduler`, repeated with its printed `--nonce` and `--expires-at` after a scheduler was added, made 12 to 15
processes out of 8. `send --data-json` ran twice after an upgrade. A stored `set-controller` was called invalid once its controller had been retired.

**Cause.** A retry built the message again from the network's present state, and ran the command's checks before it looked for the first copy.

**Fix** (`cli/src/retry.rs`). A message is a template, which the arguments decide, and a binding: the shard or the module that it took from the network.

- Half of a generated nonce is a hash of the binding, the template and the expiry. A retry tries all shards and modules against it, and so gets the same bytes without asking whether
  the first copy is stored. That also covers a copy that is still in flight. It repeats no check, and a changed argument no longer matches.
- With a nonce of the caller's choice, the arguments must decide the binding, through `--interface` or `--shard`. A spawn without `--scheduler` takes its shard from the nonce and the genesis.

| Rejected | Reason |
| --- | --- |
| Print further options, such as the shard | Scripts that follow the docs pass only the two, and a caller's own nonce has no printed options. |
| Keep signed messages in a local file | The retry may run on another machine, or follow a full disk. |
| Bisect the process's modules by slot | It misses an upgrade that was rolled back. |

A first version generated a plain random nonce beside `--expires-at`, and an independent model tester of the fix ran such a message twice. It now does so only for a message without a binding.

A second version let an own nonce list the bindings that an earlier attempt could have found, and asked a storage majority for each one's message. It could not see a first copy that was still in flight,
so a change of the network in those seconds gave other bytes. It also read up to 11 minutes of the log. No search can fix that, because nothing in such a command names the first binding.

TypeScript had the same mistake: a spawn with a caller's `nonce` and `signedAtMs` took a random shard. Those two now determine it.

**Tests.** `client_commands/retries.rs`, each case with printed and with own options.

**Cost.** None without `--nonce`. With it, one round to a storage majority. A generated nonce has 32 random bits, beside an expiry in microseconds. So two equal JSON messages or spawns with one `--expires-at` merge with a probability of at most 2^-32.
