# Verifiers called honest evidence invalid

**Found by** four independent model testers: of evidence, of verification, of request histories and of the core.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `verify --file` exits with 1 at its fuel budget | The limit's error converted to a verdict | `Error::Inconclusive`, and exit code 3 | `exhausted_fuel_budget_is_no_verdict` |
| `audit --follow` exits with 1 behind a deposed leader | That leader has no later registry, and a stale registry was a verdict | The verifier asks the other replicas, and otherwise gives no verdict | `no_verdict.rs` |
| `verify --message --json` prints `"valid": false` for an unsettled cascade | The field meant "settled" | It is absent | `unsettled_cascade_and_exhausted_fuel_budget_get_no_verdict` |
| TypeScript refuses a cascade with 22 MiB of quotation marks | Its JSON limit was below what a gateway sends | Cascades have a limit that follows from the gateway's | `honest-evidence.test.ts` |
| TypeScript refuses a cascade of tiny events | The decoder assumed 12 bytes for each item, and an event can have 9 | It assumes 9 | `limits.test.ts` |
| One gateway's altered bundle fails a verification | The replay ran outside the failover | The next gateway is asked | `honest-evidence.test.ts` |

The false reports on paced traffic are in [the audit's entry](audit-hides-missing-delivery.md).

**Cost.** A dishonest gateway can make a TypeScript client buffer 448 MiB for a cascade, instead of 128 MiB.
