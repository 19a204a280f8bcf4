# TypeScript leaked subscriptions, and failed on slow links

**Found by** an independent model tester of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Ended subscriptions stayed open until the gateway refused everybody's. | Only an `AbortSignal` closed them, which Node 20's `fetch` can lose. | The signal also cancels the body's reader. |
| A subscription never yielded a page that took over 20 s. | The idle timeout applied to a whole page. | It applies to bytes. A page has 60 s, and twice as long after each such timeout. |
| A read timed out that one attempt would have finished. | Hedged attempts shared the link. | No attempt starts while a response arrives, except in the last third of the timeout. |

**Tests.** `test/unit/downloads.test.ts`; "a subscription yields a page that a slow link delivers in 25 s" in `reads.test.ts`.

**Cost.** A gateway that trickles its response delays a request by two thirds of the timeout instead of 2 s, and a subscription by 60 s or more instead of 20 s.
