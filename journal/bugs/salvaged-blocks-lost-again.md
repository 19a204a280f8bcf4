# Two ways to lose salvaged blocks

**Found by** an independent model tester, on real nodes. Each made two confirmed slots unreadable.

| Trigger | Cause | Fix |
| --- | --- | --- |
| Every node lost its record of an accepted loss. | A start loaded salvaged blocks only for accepted losses, and maintenance then saved the empty list over their file. | A start loads them for any lost segment, and nothing is saved while a loss is not accepted. |
| The newest of three backups had a truncated file of salvaged blocks. | `restore` selects a lane's copy by its end alone. It printed the wider loss, and exited with 0. | It refuses to lose a block that another of its backups holds. |

Merging the backups would be better than a refusal, and is not built.
