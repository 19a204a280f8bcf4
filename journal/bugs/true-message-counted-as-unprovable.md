# The auditor counted a true message as unprovable

**Found by** a run on 57 machines with only honest nodes: 3 regions, 6 lanes, 30,000 messages/s.

**How it showed.** About 5 s after a region was cut off, the auditor warned twice of "no proof against message", once with "replay agrees with the statement".
After 30 s it warned that a committee "may withhold" 219 messages. Nobody was convicted, and the final audit passed.

**Cause.** A delivery becomes a suspect if its source's lane has been read to 2 s after it and lacks its slot, which is how an invented slot is found. A lane's height
is unproven, and without a leader any replica answers, so a lagging one makes true messages suspects. That much is intended: proofs use only public data, and
storage verifies each. Two consequences were bugs, and tests reproduce both:

- The investigation first replays the source's slot, and ignored a failure of that replay. It then tried to prove the message false, and counted the failure
  in `unprovable_total` until the next restart.
- The suspect had left the unmatched messages, so the later replay of its source sent a message that never matched. It counted as overdue until a lookup found
  its slot, from the age of 10 s and at most 256 a second, and as missing if that took over 30 s.

The run recorded no status of the auditor, so it is not known how many of the 219 were of this kind, and how many the outage really delayed.

**Fix.** A message without a proof against it is replayed once more: it is settled if it is true, and postponed if the network fails. A suspect that the replay
of its source sends is dropped and matched. A postponed investigation warns "cannot check ... yet", and the warning about missing messages names an outage first.

**Rejected.** Postponing whenever the first replay fails is shorter, but a proof can exist although that replay fails, and must not wait for it.
A height that a majority confirms would avoid the suspects, at the cost of a request to each replica in each poll.

**Tests.** `true_message_is_settled_or_postponed_whichever_requests_fail` and `true_message_of_a_lagging_lane_is_neither_suspect_nor_overdue_after_its_replay`.
