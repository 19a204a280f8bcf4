# Prometheus alert rules. Every node exports the problems of the whole network, so most rules merge
# their reports into one alert per problem. `veract network status` prints each cause and remedy.
groups:
  - name: veract
    rules:
      - alert: VeractOutage
        # A node behind a partition sees an outage that most others do not. An isolated node is an
        # outage only if every node that answers is one.
        expr: >-
          max by (job, kind) (veract_problem{severity="outage", kind!="isolated"})
          unless on (job) avg by (job) (veract_network_can_settle) > 0.5
          or count by (job, kind) (veract_problem{kind="isolated"}) >= on (job) group_left count by (job) (up == 1)
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "Messages cannot settle: {{ $labels.kind }}"
          remedy: Run `veract network status`, which names the nodes, the cause and the remedy.
      - alert: VeractNodeUnable
        expr: >-
          max by (job, kind, node) (
            veract_problem{severity="degraded", kind!~"node_unready|displaced"} or veract_problem{kind="isolated"}
          )
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: "{{ or $labels.node \"The network\" }} has the problem {{ $labels.kind }}"
          remedy: Run `veract network status`, which names the cause and the remedy.
      - alert: VeractNodeUnready
        expr: max by (job, node) (veract_problem{severity="degraded", kind="node_unready"})
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has not caught up for a minute"
          remedy: Its /ready gives the reason.
      - alert: VeractSchedulerDisplaced
        # Its shards return after each exclusion, which must not end the alert.
        expr: max by (job, node) (max_over_time(veract_problem{kind="displaced"}[15s]))
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} runs, but has lost its shards"
          remedy: Run `veract network status`, which names the lane leader whose log gives the reason.
      - alert: VeractFrequentRollbacks
        expr: sum by (job) (increase(veract_storage_generations_total[5m])) > 3
        labels: { severity: warning }
        annotations:
          summary: More than three generations have voided blocks in 5 minutes
          remedy: The storage nodes log "starting a generation" with the leaders. Check their links and load.
      - alert: VeractSlowRoles
        expr: >-
          sum by (job) (increase(veract_storage_poor_lane_leaders_total[15m]))
          + sum by (job) (increase(veract_replication_slow_leader_demotions_total[15m]))
          + sum by (job) (increase(veract_storage_slow_scheduler_moves_total[15m])) > 3
        labels: { severity: warning }
        annotations:
          summary: More than three leaders or schedulers were excluded as slow in 15 minutes
          remedy: The storage nodes' logs name them. Check those hosts and their links.
      - alert: VeractFalsePremises
        expr: sum by (job) (increase(veract_storage_distrusted_units_total[5m])) > 0
        labels: { severity: warning }
        annotations:
          summary: Compute units have attested a premise that does not exist
          remedy: The log of the leader of the cuts names them. Remove them if it happens again.
      - alert: VeractStorageOverloaded
        expr: sum by (job) (increase(veract_storage_client_credit_reductions_total[1m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Storage has been holding client messages back for 5 minutes
          remedy: Limit the busiest owners, or give the storage nodes more capacity.
      - alert: VeractUnmonitored
        expr: max by (job) (up{job="veract"}) == 0 or absent(up{job="veract"})
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: No node answers Prometheus
          remedy: Start the nodes, or restore the route from Prometheus to their HTTP ports.
      - alert: VeractScrapeFailed
        expr: up{job="veract"} == 0 and on (job) max by (job) (veract_network_healthy) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer Prometheus, although every node works"
          remedy: Check its HTTP port, or delete the target if its node was removed.
      - alert: VeractDiskLow
        expr: max by (job, node) (veract_problem{kind="disk_low"})
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has under 1 GiB or 6 hours of disk space left"
          remedy: Enlarge the disk, add a volume, or pause the busiest owners.
      - alert: VeractDiskDamaged
        # `increase` misses damage that a node detects at its start, before the first scrape.
        expr: >-
          max by (job, instance) (
            veract_replication_damaged_ranges > 0
            or increase(veract_disk_damage_detections_total[15m]) > 0
            or (veract_disk_damage_detections_total > 0 and veract_uptime_seconds < 900)
          )
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} returned damaged data"
          remedy: The node fetches it from its peers. If it happens again, replace the disk, and keep the old one until the node is ready.
      - alert: VeractSlowSettlement
        expr: histogram_quantile(0.99, sum by (job, le) (rate(veract_settlement_seconds_bucket[5m]))) > 2.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The p99 of settlement is above 2.5 s
          remedy: Compare the commit latency, the backlogs and the busiest owners on the dashboard.
      - alert: VeractFrequentTraps
        expr: >-
          sum by (job) (rate(veract_compute_traps_total[5m]))
          > 0.1 * sum by (job) (rate(veract_compute_executed_slots_total[5m]))
        for: 10m
        labels: { severity: info }
        annotations:
          summary: More than a tenth of all slots trap
          remedy: Look at the results of the busiest processes.
      - alert: VeractFewValidators
        expr: max by (job) (veract_problem{kind="few_validators"})
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The failure of one more validator would stop a lane
          remedy: Start the storage nodes that are down, and stop no other until the validators are ready.
      - alert: VeractValidatorSnapshotsRefused
        expr: sum by (job, instance) (increase(veract_storage_snapshots_refused_total[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} could not use the snapshots of two validators"
          remedy: Its log names them. If they differ in the lane's state, one of them is faulty.
      - alert: VeractArchiveWeak
        expr: max by (job) (veract_problem{kind="archive_weak"})
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A file of the archive has fewer than two spare fragments
          remedy: Start the storage nodes that are down, and replace no further disk until they have their fragments.
      - alert: VeractArchiveLagging
        # The backlog of an upgrade shrinks.
        expr: >-
          max by (job) (veract_problem{kind="archive_lagging"})
          and min by (job) (delta(veract_archive_pending_files[30m])) >= 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: The archive does not keep up with the lanes
          remedy: Look for `archive` in the storage nodes' logs.
      - alert: VeractArchiveRepairStalled
        expr: >-
          max by (job, instance) (
            min_over_time(veract_archive_missing_fragments[15m]) > 0
            unless increase(veract_archive_repaired_fragments_total[15m]) > 0
          )
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks fragments of the archive, and repairs none"
          remedy: Check its disk space, and that it reaches the other storage nodes.
      - alert: VeractNotAudited
        # The nodes repeat what any auditor tells them. The next rules read your own auditors instead.
        expr: min by (job) (veract_network_audit_lag_seconds) > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No auditor keeps up with some lanes, so colluding compute units go unnoticed
          remedy: Start `veract audit --follow`, or read its log.
      - alert: VeractAuditorBehind
        expr: veract_auditor_lag_seconds > 60 or up{job="veract-auditor"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The auditor {{ $labels.instance }} is down or over a minute behind"
          remedy: Read its log. If it is only busy, divide the lanes among more auditors.
      - alert: VeractFraudUnpublished
        expr: veract_auditor_unpublished_proofs > 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "The auditor {{ $labels.instance }} has found a fraud whose proof the network does not accept"
          remedy: Its log names the file. Run `veract dispute submit FILE --as-administrator`.
      - alert: VeractDeliveriesMissing
        expr: max_over_time(veract_auditor_missing_deliveries[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The auditor {{ $labels.instance }} finds messages or timers that do not arrive"
          remedy: Its log names a sender. Unless its owner has a bulk backlog, remove the members of its committee.
      - alert: VeractSlotsUnaudited
        expr: increase(veract_auditor_skipped_slots_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The auditor {{ $labels.instance }} has skipped slots behind lost blocks"
          remedy: Its log names the blocks. Restore them if a copy exists, and delete the state directory of the auditor.
