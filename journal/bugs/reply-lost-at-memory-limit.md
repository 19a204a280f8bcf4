# A reply trapped when the memory was full

Found by an independent model tester of execution.

## Symptom

The example ledger had 400 in flight, and new accounts filled its memory. The failure reply had the status `trapped`, and the refund was lost.

## Cause

The SDK put every payload above 160 bytes on the heap before the handler ran, and a reply's target chooses that size. The ledger also called `format!` for its event.
Timers, the export of an upgrade with a payload, and the calls that start a timer or request a reply allocated too.

## Fix

The SDK reads a timer or reply into 2 KiB of stack. A larger reply goes to the heap if that has room, and otherwise arrives with its attachment and status, and with
`is_output_omitted`. The host could only copy a whole payload, so it has the new function `read_payload_prefix`. No stored module can import it, so every log replays as before.
Reserving room at the request was no option: an output may have 1 MiB, which is more than a small process's whole memory.

The ledger's replies, timers and queries allocate nothing.

## Tests

`replies_and_timers_run_when_the_memory_is_full` in `crates/examples/tests/guests/ledger.rs`. `guest_reads_exactly_the_requested_prefix` in the VM's tests writes a golden log, which TypeScript replays.

## Cost

A module of this SDK needs nodes and verifiers of this release, and the example modules have new hashes. A running process gets the fix only through an upgrade.
