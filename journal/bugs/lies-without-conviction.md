# Three lies convict nobody on the network

**Found by** a model review of the documents, as a suspicion. The question was whether a client or verifier accepts such a lie. None does.

| Lie | Why it is not accepted | What stays open |
| --- | --- | --- |
| A false result that names an old origin | By reading, both clients count signers of equal values, and use no origin. A replay refutes it, and the proof verifies offline. | The proof exceeds the control lane's limits, so only the administrator can apply it. |
| A false state answer with an invented parent | Both clients need the threshold, whatever the parent. `audit` and `dispute check` name the signer. | No proof exists. It needs a new kind, with storage's denial of the parent. |
| Conflicting assignments under different grants | An assignment needs a storage majority's certificate, which a deposed scheduler's proposal does not get. If storage lies, `audit` reports it, and the proof names the common voters. | No scheduler is at fault: an honest one also signs slots that its successor binds again. |

A threshold of colluders is believed until a replay, with or without these forms. That is the trust model.

**Tests.** `false_result_with_an_old_origin_is_refuted_and_its_proof_is_published` and `false_answer_with_an_invented_parent_is_reported_and_convicts` assert the
refusals, and expect only the convictions to fail. The third row has `proposal_under_a_replaced_grant_is_caught`, `failover_and_restart_yield_no_proof` and
`conflicting_assignments_name_the_common_voters`.
