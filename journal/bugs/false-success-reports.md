# Health, alerts and `cluster down` reported a success that was not true

**Found by** independent model testers of the reports and of the interfaces.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With 8 GiB of address space no unit ran a guest, and status said "messages settle". | A failure of the engine was retried and counted, and nothing read the count. | A lane of a unit is unready, with the engine's error, until 3 s after the last such failure of a slot or a replay. The existing rules then report the outage. |
| With one node left, or all cut off from each other, only warnings fired. | `VeractOutage` ignored `isolated`. | It fires if every node that answers is isolated. |
| `cluster down` in another pid namespace "stopped 0 nodes". | The kernel gives pid 0 for such a lock holder, which counted as no lock. So did an unreadable pid file. | Every `cluster` command fails with that cause. |

**Tests.** `unit_that_cannot_run_any_guest_is_not_ready`, "isolation is an outage once every node that answers reports it" in `deploy/test/alerts.test.yml`, and
`commands_in_another_pid_namespace_fail_instead_of_missing_the_nodes`.

**Cost.** One failure of the engine makes a unit unready for 3 s. Nothing changes for a slot that succeeds.
