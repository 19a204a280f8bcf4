# Damage that a node repaired raised no alert

An independent model tester of the operator's tools flipped a bit in a segment, which the node repaired in 1.1 s, and one in the write-ahead log. `VeractDiskDamaged` fired for neither.

**Cause.** The rule read only a gauge of unrepaired blocks in segments. That was back at 0 before the next scrape, and never covered other files.

**Fix.** The store counts each detection in segments, the write-ahead log, indexes, manifests and objects, as `veract_disk_damage_detections_total`. The rule also fires for 15 minutes after
it rises, and in the first 15 minutes of a node whose start found damage, because Prometheus sees no rise then. An index file that a start cannot open was [counted later](read-error-taken-for-absence.md).

**Cost.** Operators must load the new `alerts.yml`. No format changed.

**Tests.** `damage_count_includes_repaired_files_of_every_kind` in the store, `metrics_count_damage_to_the_write_ahead_log` on a cluster, and the case "repaired damage" in `deploy/test/alerts.test.yml`.
