# A forged message to a paused process ran in a slot without a mark

**Found by** an independent model tester.

**How it showed.** Only the slot that deferred the forged message was marked, and it has no effect. Its copy ran the forged payload after the pause, unmarked in `log`, `results` and `verify`.
`results --owner` and `--module` marked no slot at all.

**Cause.** The copy is a true message of the target to itself, and nothing related it to its original. The command's feed never searched for marks.

**Fix.** In both verifiers a copy inherits the verdict of the entry in its `source_slot`, through any number of deferrals, and also if that precedes the searched slots. Bundles list the copies.
The feed searches the slots of each process of a page. In a network without convictions nothing is read.

**Tests.** `every_copy_of_a_forged_message_is_refuted_in_any_range_of_slots`, `file_gives_copies_the_verdict_of_their_original`, `forged_message_is_corrected_and_named_by_every_reader`,
and TypeScript's two `refutations.test.ts`.

**Not fixed.** A message that was forged before a restore still has no mark. Two ways were considered, and neither was built. To convict on the old attestations would frame honest units whose
source slot the restore has lost, because a message does not name its source's log hash. To dispute every older message would mark those true messages too, and make each `log` replay all senders.
