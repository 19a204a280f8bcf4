# One gateway aborted a Node.js client, or kept its backfill from ending

Found by an independent model tester.

**Symptom.** 300 KB of gzip expanded to an array of 150 million zeros, and `JSON.parse` aborted the process. A claimed height of 2^50 kept a backfill of a busy lane running for ever.

**Cause.** Only the bytes of a response were bounded. The backfill waited for the claim as long as each response advanced a little.

**Fix.** The client counts the values of a large response before it parses it. It drops an oversized readable field of a verified response, which only repeats the proofs, and otherwise refuses. A backfill that has reached the signed heights ends once it has passed the last block in a majority's reports.

**Tests.** "a response with too many values is refused, or loses the field that no check reads" and "a backfill of a busy lane ends although a gateway claims a distant height".
