# A policy command applied twice, late, or not at all

**Found by** independent model testers of the policy, the interfaces and the clients, in four forms.

| Form | Cause | Fix |
| --- | --- | --- |
| `policy admit` lost its response, was signed again, and undid a later revocation. | Only a key's last command was recognized, so the first one counted as refused. | A refused repetition is looked up in the registry's history. |
| Of two concurrent `policy limit` commands, one removed the other's limit. | The merged action was signed again unchanged. | It is derived again from the policy whose sequence it takes. |
| `pause()` succeeded without pausing after one stale registry response. | Signatures are deterministic, so an old pause passed for the new one. | Both SDKs take the sequence from a storage majority. |
| A command that was refused before its key's admission applied when anyone sent it again. | A refusal leaves the sequence number free. | The leader refuses a command whose signer may have gained a permission since it signed. |

For the last, a command comes with a signed confirmation of a registry version, which is not stored. Without one, the signer's last command stands in, so programs that sign commands
themselves keep working until their permissions change. A command with a later sequence can still apply, so its outcome is reported as unknown. TypeScript cannot prove a
gateway's refusal of a command, and now reports it as unproven, as it does the policy's refusal of a message.

An independent model tester of the fix applied a command twice across a recovery: its signature was checked under the new history before the search. The search now comes first, and
no command is signed again once the history has changed (`command_that_a_recovery_has_kept_is_recognized_when_it_is_repeated`).

| Rejected | Reason |
| --- | --- |
| An expiry time in the command | A refusal would not be final until the expiry, and every verifier would need a new stored format. |
| Record each refusal | Any free key could then fill the registry. |
| Raise the key's sequence at its admission | It changes the rule under which stored records were accepted. |

**Tests.** `client_commands/policy_commands.rs`, and "a pause after a stale registry response is a new command" and "a gateway's refusal of a valid policy command is no verdict" in `cluster/retries.test.ts`.

**Cost.** One more round to a storage majority and one more signature per command. A new request and hash tag; no stored format changes.
