# A scenario compared `expect_output` with the wrong call

Found by an independent model tester of the clients.

## Symptom and cause

An `advance_ms` step is to compare the output of the first timer that fires. It took that of the first execution, which after a step with `hold = true` is a
held message. So a correct scenario failed, and a wrong one could pass.

## Fix

A step compares its own call's output, or else that of the first fired timer. It costs nothing.

## Test

`expected_output_is_that_of_the_call_or_else_of_the_first_timer` in `crates/harness/src/scenario.rs`.
