# Unit tests for `promtool test rules`.
rule_files: [../alerts.yml]
evaluation_interval: 5s
tests:
  - name: reports of one outage give one alert, which ends with it
    interval: 5s
    input_series:
      - series: 'veract_problem{job="veract", instance="a", kind="no_quorum", severity="outage", node="storage-0"}'
        values: 1x4 stale
      - series: 'veract_problem{job="veract", instance="b", kind="no_quorum", severity="outage", node="storage-1"}'
        values: 1x4 stale
    alert_rule_test:
      - alertname: VeractOutage
        eval_time: 5s
        exp_alerts: []
      - alertname: VeractOutage
        eval_time: 15s
        exp_alerts:
          - exp_labels: { job: veract, severity: critical, kind: no_quorum }
            exp_annotations:
              summary: "Messages cannot settle: no_quorum"
              remedy: Run `veract network status`, which names the nodes, the cause and the remedy.
      - alertname: VeractOutage
        eval_time: 30s
        exp_alerts: []
  - name: an outage that most nodes do not see is none
    interval: 5s
    input_series:
      - series: 'veract_problem{job="veract", instance="a", kind="no_quorum", severity="outage", node="storage-1"}'
        values: 1x20
      - series: 'veract_network_can_settle{job="veract", instance="a"}'
        values: 0x20
      - series: 'veract_network_can_settle{job="veract", instance="b"}'
        values: 1x8 0x12
      - series: 'veract_network_can_settle{job="veract", instance="c"}'
        values: 1x20
    alert_rule_test:
      - alertname: VeractOutage
        eval_time: 30s
        exp_alerts: []
      - alertname: VeractOutage
        eval_time: 60s
        exp_alerts:
          - exp_labels: { job: veract, severity: critical, kind: no_quorum }
            exp_annotations:
              summary: "Messages cannot settle: no_quorum"
              remedy: Run `veract network status`, which names the nodes, the cause and the remedy.
  - name: an isolated node is no outage of the network
    interval: 5s
    input_series:
      - series: 'veract_problem{job="veract", instance="a", kind="isolated", severity="outage", node="compute-0"}'
        values: 1x10
    alert_rule_test:
      - alertname: VeractOutage
        eval_time: 30s
        exp_alerts: []
      - alertname: VeractNodeUnable
        eval_time: 30s
        exp_alerts:
          - exp_labels: { job: veract, severity: warning, kind: isolated, node: compute-0 }
            exp_annotations:
              summary: "compute-0 has the problem isolated"
              remedy: Run `veract network status`, which names the cause and the remedy.
  - name: isolation is an outage once every node that answers reports it
    interval: 5s
    input_series:
      - series: 'veract_problem{job="veract", instance="a", kind="isolated", severity="outage", node="compute-0"}'
        values: 1x20
      - series: 'veract_problem{job="veract", instance="b", kind="isolated", severity="outage", node="compute-1"}'
        values: _x13 1x7
      - series: 'up{job="veract", instance="a"}'
        values: 1x20
      - series: 'up{job="veract", instance="b"}'
        values: 1x6 0x5 1x7
    alert_rule_test:
      - alertname: VeractOutage
        eval_time: 30s
        exp_alerts: []
      - alertname: VeractOutage
        eval_time: 55s
        exp_alerts: &isolation
          - exp_labels: { job: veract, severity: critical, kind: isolated }
            exp_annotations:
              summary: "Messages cannot settle: isolated"
              remedy: Run `veract network status`, which names the nodes, the cause and the remedy.
      - alertname: VeractOutage
        eval_time: 95s
        exp_alerts: *isolation
  - name: a node has a minute to catch up
    interval: 5s
    input_series:
      - series: 'veract_problem{job="veract", instance="a", kind="node_unready", severity="degraded", node="storage-0"}'
        values: 1x20
    alert_rule_test:
      - alertname: VeractNodeUnable
        eval_time: 70s
        exp_alerts: []
      - alertname: VeractNodeUnready
        eval_time: 30s
        exp_alerts: []
      - alertname: VeractNodeUnready
        eval_time: 70s
        exp_alerts:
          - exp_labels: { job: veract, severity: warning, node: storage-0 }
            exp_annotations:
              summary: "storage-0 has not caught up for a minute"
              remedy: Its /ready gives the reason.
  - name: one failed scrape differs from the failure of all
    interval: 5s
    input_series:
      - series: 'up{job="veract", instance="a"}'
        values: 0x40
      - series: 'up{job="veract", instance="b"}'
        values: 1x20 0x20
      - series: 'veract_network_healthy{job="veract", instance="b"}'
        values: 1x20 stale
    alert_rule_test:
      - alertname: VeractUnmonitored
        eval_time: 90s
        exp_alerts: []
      - alertname: VeractScrapeFailed
        eval_time: 90s
        exp_alerts:
          - exp_labels: { job: veract, severity: warning, instance: a }
            exp_annotations:
              summary: "a does not answer Prometheus, although every node works"
              remedy: Check its HTTP port, or delete the target if its node was removed.
      - alertname: VeractUnmonitored
        eval_time: 130s
        exp_alerts:
          - exp_labels: { job: veract, severity: critical }
            exp_annotations:
              summary: "No node answers Prometheus"
              remedy: Start the nodes, or restore the route from Prometheus to their HTTP ports.
  - name: disks
    interval: 5s
    input_series:
      - series: 'veract_problem{job="veract", instance="a", kind="disk_low", severity="notice", node="storage-0"}'
        values: 1x80
      - series: 'veract_replication_damaged_ranges{job="veract", instance="a", lane="0"}'
        values: 0 2 0
    alert_rule_test:
      - alertname: VeractDiskDamaged
        eval_time: 5s
        exp_alerts:
          - exp_labels: { job: veract, severity: warning, instance: a }
            exp_annotations:
              summary: "The disk of a returned damaged data"
              remedy: The node fetches it from its peers. If it happens again, replace the disk, and keep the old one until the node is ready.
      - alertname: VeractDiskLow
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning, node: storage-0 }
            exp_annotations:
              summary: "storage-0 has under 1 GiB or 6 hours of disk space left"
              remedy: Enlarge the disk, add a volume, or pause the busiest owners.
  - name: repaired damage, found while running (a), at a start (b) or never (c)
    interval: 5s
    input_series:
      - series: 'veract_disk_damage_detections_total{job="veract", instance="a"}'
        values: 0 1x240
      - series: 'veract_uptime_seconds{job="veract", instance="a"}'
        values: 3600+5x240
      - series: 'veract_disk_damage_detections_total{job="veract", instance="b"}'
        values: 1x240
      - series: 'veract_uptime_seconds{job="veract", instance="b"}'
        values: 0+5x240
      - series: 'veract_disk_damage_detections_total{job="veract", instance="c"}'
        values: "0x240"
      - series: 'veract_uptime_seconds{job="veract", instance="c"}'
        values: 0+5x240
    alert_rule_test:
      - alertname: VeractDiskDamaged
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning, instance: a }
            exp_annotations:
              summary: "The disk of a returned damaged data"
              remedy: The node fetches it from its peers. If it happens again, replace the disk, and keep the old one until the node is ready.
          - exp_labels: { job: veract, severity: warning, instance: b }
            exp_annotations:
              summary: "The disk of b returned damaged data"
              remedy: The node fetches it from its peers. If it happens again, replace the disk, and keep the old one until the node is ready.
      - alertname: VeractDiskDamaged
        eval_time: 16m
  - name: latency and traps
    interval: 5s
    input_series:
      - series: 'veract_settlement_seconds_bucket{job="veract", le="2.5"}'
        values: 0+90x200
      - series: 'veract_settlement_seconds_bucket{job="veract", le="5"}'
        values: 0+100x200
      - series: 'veract_settlement_seconds_bucket{job="veract", le="+Inf"}'
        values: 0+100x200
      - series: 'veract_compute_traps_total{job="veract"}'
        values: 0+20x200
      - series: 'veract_compute_executed_slots_total{job="veract"}'
        values: 0+100x200
    alert_rule_test:
      - alertname: VeractSlowSettlement
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning }
            exp_annotations:
              summary: "The p99 of settlement is above 2.5 s"
              remedy: Compare the commit latency, the backlogs and the busiest owners on the dashboard.
      - alertname: VeractFrequentTraps
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: veract, severity: info }
            exp_annotations:
              summary: "More than a tenth of all slots trap"
              remedy: Look at the results of the busiest processes.
  - name: corrections by the network itself
    interval: 5s
    input_series:
      - series: 'veract_problem{job="veract", kind="displaced", severity="degraded", node="scheduler-1"}'
        values: 1 1 stale 1 1 stale
      - series: 'veract_storage_generations_total{job="veract"}'
        values: 0x11 1x11 5x200
      - series: 'veract_storage_poor_lane_leaders_total{job="veract"}'
        values: 0x11 2x200
      - series: 'veract_replication_slow_leader_demotions_total{job="veract"}'
        values: 0x212
      - series: 'veract_storage_slow_scheduler_moves_total{job="veract"}'
        values: 0x23 2x188
      - series: 'veract_storage_distrusted_units_total{job="veract"}'
        values: 0x11 2x200
      - series: 'veract_storage_client_credit_reductions_total{job="veract"}'
        values: 0+1x80 80x130
    alert_rule_test:
      - alertname: VeractSchedulerDisplaced
        eval_time: 20s
        exp_alerts:
          - exp_labels: { job: veract, severity: warning, node: scheduler-1 }
            exp_annotations:
              summary: scheduler-1 runs, but has lost its shards
              remedy: Run `veract network status`, which names the lane leader whose log gives the reason.
      - { alertname: VeractSchedulerDisplaced, eval_time: 45s, exp_alerts: [] }
      - { alertname: VeractNodeUnable, eval_time: 20s, exp_alerts: [] }
      - { alertname: VeractFrequentRollbacks, eval_time: 100s, exp_alerts: [] }
      - alertname: VeractFrequentRollbacks
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning }
            exp_annotations:
              summary: More than three generations have voided blocks in 5 minutes
              remedy: The storage nodes log "starting a generation" with the leaders. Check their links and load.
      - { alertname: VeractFrequentRollbacks, eval_time: 8m, exp_alerts: [] }
      - { alertname: VeractSlowRoles, eval_time: 100s, exp_alerts: [] }
      - alertname: VeractSlowRoles
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning }
            exp_annotations:
              summary: More than three leaders or schedulers were excluded as slow in 15 minutes
              remedy: The storage nodes' logs name them. Check those hosts and their links.
      - alertname: VeractFalsePremises
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning }
            exp_annotations:
              summary: Compute units have attested a premise that does not exist
              remedy: The log of the leader of the cuts names them. Remove them if it happens again.
      - { alertname: VeractFalsePremises, eval_time: 7m, exp_alerts: [] }
      - { alertname: VeractStorageOverloaded, eval_time: 4m, exp_alerts: [] }
      - alertname: VeractStorageOverloaded
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning }
            exp_annotations:
              summary: Storage has been holding client messages back for 5 minutes
              remedy: Limit the busiest owners, or give the storage nodes more capacity.
      - { alertname: VeractStorageOverloaded, eval_time: 9m, exp_alerts: [] }
  - name: validators
    interval: 1m
    input_series:
      - series: 'veract_problem{job="veract", instance="a", kind="few_validators", severity="degraded", node=""}'
        values: 1x10
      - series: 'veract_storage_snapshots_refused_total{job="veract", instance="a", lane="65534"}'
        values: 0x4 1x5
    alert_rule_test:
      - { alertname: VeractFewValidators, eval_time: 4m, exp_alerts: [] }
      - alertname: VeractFewValidators
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning }
            exp_annotations:
              summary: The failure of one more validator would stop a lane
              remedy: Start the storage nodes that are down, and stop no other until the validators are ready.
      - { alertname: VeractValidatorSnapshotsRefused, eval_time: 4m, exp_alerts: [] }
      - alertname: VeractValidatorSnapshotsRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning, instance: a }
            exp_annotations:
              summary: a could not use the snapshots of two validators
              remedy: Its log names them. If they differ in the lane's state, one of them is faulty.
  - name: the archive, whose repair advances on b
    interval: 1m
    input_series:
      - series: 'veract_problem{job="veract", instance="a", kind="archive_weak", severity="notice", node=""}'
        values: 1x40
      - series: 'veract_problem{job="veract", instance="a", kind="archive_lagging", severity="notice", node=""}'
        values: 1x80
      - series: 'veract_archive_pending_files{job="veract", instance="a", lane="archive"}'
        values: 100+1x40 130-1x40
      - series: 'veract_archive_missing_fragments{job="veract", instance="a", lane="archive"}'
        values: 7x40
      - series: 'veract_archive_missing_fragments{job="veract", instance="b", lane="archive"}'
        values: 90-1x40
      - series: 'veract_archive_repaired_fragments_total{job="veract", instance="b", lane="archive"}'
        values: 0+1x40
    alert_rule_test:
      - alertname: VeractArchiveWeak
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning }
            exp_annotations:
              summary: A file of the archive has fewer than two spare fragments
              remedy: Start the storage nodes that are down, and replace no further disk until they have their fragments.
      - alertname: VeractArchiveLagging
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning }
            exp_annotations:
              summary: The archive does not keep up with the lanes
              remedy: Look for `archive` in the storage nodes' logs.
      - alertname: VeractArchiveLagging
        eval_time: 75m
        exp_alerts: []
      - alertname: VeractArchiveRepairStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning, instance: a }
            exp_annotations:
              summary: "a lacks fragments of the archive, and repairs none"
              remedy: Check its disk space, and that it reaches the other storage nodes.

  - name: a stopped auditor, and one with a proof above the size limit
    interval: 1m
    input_series:
      - series: 'veract_network_audit_lag_seconds{job="veract", instance="a"}'
        values: 1x5 +Inf +Inf +Inf +Inf +Inf +Inf +Inf
      - series: 'up{job="veract-auditor", instance="x"}'
        values: 1x5 0x7
      - series: 'veract_auditor_unpublished_proofs{job="veract-auditor", instance="y"}'
        values: 0x5 1x7
    alert_rule_test:
      - alertname: VeractNotAudited
        eval_time: 8m
        exp_alerts: []
      - alertname: VeractNotAudited
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: veract, severity: warning }
            exp_annotations:
              summary: No auditor keeps up with some lanes, so colluding compute units go unnoticed
              remedy: Start `veract audit --follow`, or read its log.
      - alertname: VeractAuditorBehind
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: veract-auditor, severity: warning, instance: x }
            exp_annotations:
              summary: The auditor x is down or over a minute behind
              remedy: Read its log. If it is only busy, divide the lanes among more auditors.
      - alertname: VeractFraudUnpublished
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: veract-auditor, severity: critical, instance: y }
            exp_annotations:
              summary: The auditor y has found a fraud whose proof the network does not accept
              remedy: Its log names the file. Run `veract dispute submit FILE --as-administrator`.
