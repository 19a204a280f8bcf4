# New keys blocked an owner's pause

**Found by** an independent model tester of the clients and limits.

**How it showed.** In an open network, 20,000 `policy bound` commands of new keys took 35 s. While more arrived, an unlisted owner's `pause` and
`resume` timed out.

**Cause.** After the network's 20,000th command, all unlisted keys shared one record per 20 s, whether or not they owned a process.

**Fix.** From that point on, a client adds the assignment of a spawn that the signer owns. Owners share a rate only with those whose process is of
the same age within a factor of two. So keys without a process, or with new ones, cannot block an established owner.

**Still open.** Many keys whose processes are as old as the owner's can use up its rate, until the administrator admits that owner. A rate for each
owner was rejected: spawns are free in an open network, so the registry, which every node holds, would grow without a bound.
A second analysis found no rule that avoids both. Nothing distinguishes the owner from a key with an equally old process, so a rule that always takes the owner's first pause takes one record from
each such key. A separate rate for first pauses would cost a flooder only one aged key in 20 s. Neither was built.

The expected failure shows why. It floods until a key is refused, and the owner's command then has the same evidence as that key's. So only evidence that is costly can help.
A recorded runaway is such evidence: it has cost 160 MiB, has a record already, and is what a pause is most needed for. Its owner's pauses are now exempt,
which `no_flood_blocks_the_pause_of_an_owner_with_a_runaway` shows. Any other remedy is a new feature, such as a fee or pauses outside the registry.

**Tests.** `keys_with_no_process_or_a_newer_one_do_not_block_the_pause_of_an_owner`, and the expected failure
`keys_with_equally_old_processes_do_not_block_the_pause_of_an_owner`.

**Cost.** One more request type, and three more reads for such a command. Unlisted keys can add one record per 20 s for each of about 25 ages.
