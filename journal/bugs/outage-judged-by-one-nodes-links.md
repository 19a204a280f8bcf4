# The status missed an outage, and reported one that was none

An independent model tester blocked links with a firewall.

| Symptom | Cause | Fix |
| --- | --- | --- |
| No compute unit reached a scheduler, and no cascade settled for 60 s, but `can_settle` stayed true. | A unit counted as working whatever it could reach. | A member whose dial to its shard's holder has just failed does not count. |
| Storage nodes could not dial the workers, which dial them. Every node answered `/ready` with 503, while every cascade settled. | A worker without an answer counted as down. | The lane's leader reports whether it hears enough workers for every shard. |
| Those workers then still answered `/ready` with 503. | Each took the scanner's `node_down` for its own problem. | A worker that has run for 2 s ignores it. `workers_that_the_storage_node_cannot_dial_are_ready` shows that. |
| One storage node's partition raised `VeractOutage`. | The alert took any node's word. | It does not fire while most nodes say that messages settle. |

A leader counts a dead unit until its lease of 2 s ends. So a status scan that would report an outage against the leader's word asks again after that time, which delays the first report of a real one by up to 2 s.
The leader's word covers a whole lane: once one shard really lacks workers, a node behind a firewall reports all of them as blocked.

Tests: `partitions` of `crates/health`, and "an outage that most nodes do not see is none" in `deploy/test/alerts.test.yml`.
