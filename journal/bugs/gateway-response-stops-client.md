# One gateway's response stopped a TypeScript client

**Found by** an independent model tester of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After one claimed height of 10^12, a backfill sent 5,377 requests in 20 s, and never ended. | The first unsigned claim fixed the end. | A response must advance towards its own claim, and a lower claim replaces an earlier one. The signed heights still bound the end from below. |
| With `{"toString": 0}` as an error or a time, every call threw `TypeError`. | `String` and `Number` ran on a gateway's JSON. | `readText` and `readNumber` check the type, also for health. |

**Tests.** "a backfill ends after a gateway has claimed a height that does not exist", "a gateway's time that is not a number is ignored" and "a request passes a gateway whose error is not a string".

**Cost.** None.
