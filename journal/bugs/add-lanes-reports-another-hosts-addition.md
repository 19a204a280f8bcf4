# `add-lanes` exited with 0 and added nothing

An independent model tester interrupted `add-lanes`, and finished it on a second host. The first host's next call reported an added lane, and added none.

The command wrote `add-lanes.pending` before it added the lanes, and took every later call with that file for a repetition. Closed lanes already show an unfinished addition to every host, so it now writes the file only just before it opens them.
An interruption in that last step remained, because both hosts signed the same bytes. The command that opens the lanes now has a nonce, which the file keeps, and a call is a repetition only if the registry has that nonce.

Test: `addition_that_another_host_has_finished_is_not_reported_again`.
