# A lane was unreachable while its next replicas were down

**Found by** independent model testers of the backups and of the core.

**How it showed.** With all added nodes of a lane down, `send` exited 3 although every voter ran. After the last running storage node was drained, `log` and the administrator's commands did too.

**Cause.** Clients and workers asked only the registry's latest replica set, and a draining node did not start its logs after a restart.

**Fix.** Clients try the nodes of earlier sets after the latest. Workers do so after 2 s without a leader, or once every latest replica has failed. A node starts the log of cuts while its certified set has it.
`drain-node` and `remove-node` refuse a running storage node if none that would remain answers.

**Tests.** In `absent_members`: `lane_is_reachable_while_all_hosts_of_its_next_replicas_are_down` and `last_running_storage_node_is_not_drained_and_serves_if_it_was`.

**Cost.** In an outage, requests also go to former replicas that are not removed.
