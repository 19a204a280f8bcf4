# Result pages never arrived on a slow downlink

**Found by** a model tester of the clients, with a downlink of 2 Mbit/s.

**How it showed.** `veract results` received 16.5 MB for 5 MB of results and exited with 3. `readResults` and `readProcessFeed` timed out on the same page in every try.

**Cause.** The Rust client hedged `GetResults` after 40 ms, whatever was arriving. TypeScript fetched pages of up to 11 MB under the fixed timeout.

**Fix.** The result reader hedges as for a log page. `GetResults` stays on the interactive connection, because the bulk window of 8 requests would slow settlement. In TypeScript, the download of a page extends the timeout up to a bound, which doubles whenever it ends a call.

**Tests.** `arriving_results_are_not_requested_from_a_further_unit`, and "a page that keeps arriving gets more time at each retry".

**Cost.** A silent unit delays a page of several results by 1 s. A gateway that trickles without end delays a TypeScript page by 80 s instead of 20 s.
