# A dry run fired other timers than the real slot

Suspected by an independent model tester of the core, by reading, and reproduced in a test of the VM.

**Symptom.** A dry run omitted a due timer that another timer had set. Behind more than 1,024 due timers it ran the message, which the real slot defers.

**Cause.** Without an arrival queue it used the rules of entries without flags, so that earlier answers would repeat. No fraud proof accepts a dry run, so nothing needs that.

**Fix.** It uses the rules of a new entry.

**Test.** `dry_run_fires_the_same_timers_as_the_next_slot`.

**Cost.** In those cases, and while an earlier release's copies are deferred, a dry run at an old slot differs from that release's answer.
