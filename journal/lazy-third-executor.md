# Three executors, or two and a lazy third

## Problem

A message needs two attestations, so a committee's third execution, its signatures and their
verification are redundant until a member fails. The target for a killed compute unit is a worst
second with p99 of at most 100 ms.

## Options

`ComputeOptions::standby_mode` selects the design; a node reads it from `VERACT_STANDBY_MODE`. The
standby member of a shard probes the other two every 20 ms, and works for 5 s after a failed probe
or a lost connection.

| Mode | The standby member | Saves | On a failure |
| --- | --- | --- | --- |
| `active` (default) | Executes and attests | Nothing | Nothing changes. |
| `silent` | Executes only | A third of attestations | It resends its unconfirmed messages. |
| `idle` | Does neither | A third of execution, memory, feeds and attestations | It recovers the shard and loads each process from storage. |

## Decision

`active` is the default for a reason that does not depend on speed: probes detect a dead member but
not a dishonest one. With a standby, a member that answers probes and attests nothing stalls its
shards. The lazy modes exist only to measure their gain and are not for production.

The modes have not been timed on an idle machine. To compare them, run this alternately for each:

    VERACT_STANDBY_MODE=silent veract bench market --fault kill-compute
