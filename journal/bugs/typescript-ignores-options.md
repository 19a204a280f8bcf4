# TypeScript ignored documented options

**Found by** an independent model tester. `readResults` returned every slot despite `tags` and `failed`. `client.registry.convictions` was empty after `connect`, so a revoked bundle verified as the docs showed it.

**Cause.** Calls destructured the options that they knew, and JavaScript reports no others. `connect` made no request.

**Fix.** Every call passes its options through `parseOptions`, whose schema the compiler keeps complete. A filtered `readResults` reads on until a slot matches, so an empty page still means the end.
`connect` loads the registry, and until one is loaded `convictions` throws.

| Rejected | Reason |
| --- | --- |
| `connect` fails without a registry | A monitor could no longer call `readHealth` in an outage. |
| `connect` ignores that failure, and nothing else changes | The list would again be empty without a sign. |

**Tests.** `unit/options.test.ts`, and "a page of results is filtered, and is empty only after the last match".
