# TypeScript's `pause` trusted a gateway's success

**Found by** an independent model tester of the SDKs, as a lead.

**How it showed.** A mock gateway submitted the command and answered at once. `pause` returned while the lanes still accepted proposals without the pause.

**Cause.** The registry proves the command. Only the gateway had checked that [the lanes enforce it](pause-trusts-deposed-leader.md), and that answer is not signed.

**Fix.** A data lane's signed report now has the registry version that its last block requires, where it had 0. The client reads a majority of
reports for each lane of the scope, and otherwise tries again or at the next gateway.

**Test.** "a gateway's success does not confirm a pause that a lane has yet to enforce".

**Cost.** One request per lane of the scope. The report's encoding is unchanged, and no report is stored.
