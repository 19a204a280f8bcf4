# The page of a lost bid said that it won

**Found by** an independent model tester of the clients and the explorer.

**How it showed.** A restore lost a bid whose page was open. Another bid won in the same slot, and the page said "won". A process's page kept
a lost last slot, and a deleted network stayed "healthy" once another had its addresses.

**Cause.** Only a process's page checked the history, and only for the entries that it showed.

**Fix.** One check serves all pages. A new recovery, a lost registry record or another network id replaces them with a notice, until a reload
empties the caches. A cursor for each page was rejected: a message's page also shows slots of other processes.

**Tests.** "every open page says that a restore has changed the history"; "a page says that another network has taken its node's address".

**Cost.** Two small requests per second and open page. `/v1/registry` also returns `network_id`.
