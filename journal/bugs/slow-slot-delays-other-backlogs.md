# One slow slot delays the auditor's other backlogs (open)

**Found by** an independent model tester, on real nodes.

**How it showed.** One message made 500 million dependent reads in 128 MiB, well below the fuel limit. A forgery from another owner's slot of about 50 ms was convicted after 50 s, and after 0.8 s without that message.

**Cause.** The auditor runs one slow batch at a time, and `run_slow_batch` returns only when all its replays have ended. It checks `BATCH_DURATION` only between slots, so the idle threads serve no other backlog.

**State.** No fix was tried, and it has no test. Each replay should return by itself, so that the next batch can start beside a running slot.
