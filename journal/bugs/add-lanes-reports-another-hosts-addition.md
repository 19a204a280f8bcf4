# `add-lanes` exited with 0 and added nothing

An independent model tester interrupted `add-lanes`, and finished it on a second host. The first host's next call reported an added lane, and added none.

The command wrote `add-lanes.pending` before it added the lanes, and took every later call with that file for a repetition. Closed lanes already show an unfinished addition to every host, so it now writes the file only just before it opens them.
If it is interrupted in that last step and another host finishes, the next call still counts as its repetition. That is the safer error, because lanes cannot be removed.

Test: `addition_that_another_host_has_finished_is_not_reported_again`.
