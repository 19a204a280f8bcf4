# A forged message to a paused process ran in a slot without a mark

**Found by** an independent model tester.

**How it showed.** Only the slot that deferred the forged message was marked, and it has no effect. Its copy ran the forged payload after the pause, unmarked in `log`, `results` and `verify`.
`results --owner` and `--module` marked no slot at all.

**Cause.** The copy is a true message of the target to itself, and nothing related it to its original. The command's feed never searched for marks.

**Fix.** In both verifiers a copy inherits the verdict of the entry in its `source_slot`, through any number of deferrals, and also if that precedes the searched slots. Bundles list the copies.
The feed searches the slots of each process of a page. In a network without convictions nothing is read.

**Tests.** `every_copy_of_a_forged_message_is_refuted_in_any_range_of_slots`, `file_gives_copies_the_verdict_of_their_original`, `forged_message_is_corrected_and_named_by_every_reader`,
and TypeScript's two `refutations.test.ts`.

**In logs of version 5** a spawn's slot sends the copies of the messages that were kept until then, so `source_slot` does not name their originals. Such a copy has the verdict of the earlier messages with
its sender and payload, and none if those differ. A bundle omits it, since a file cannot show that it lists them all. The test is `copy_of_a_message_that_was_kept_until_a_spawn_has_its_verdict`.

A message that was forged before a restore is [another bug](forgery-before-restore.md).
