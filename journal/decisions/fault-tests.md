# Each kind of fault, and its test

Run a Rust test with `cargo test --workspace NAME`. "Cluster" means real processes, "harness" real machines without sockets, and "browser"
Chromium against a cluster. The other instances of each kind are in the journal entry of its fix. The faults of the first release were
reconstructed from those entries and the history, because their original list was not kept.

## Wrong answers and lost data

| Kind | Test | Runs in |
| --- | --- | --- |
| A stored message, process or slot is [called invalid](refusals.md) | `resumed_leader_and_scheduler_refuse_no_stored_message_or_slot`; `deposed_leader_cannot_deny_a_stored_message`; `refusals.test.ts` | Cluster; simulator; cluster |
| A payload is [read as a log record](../bugs/log-imitation.md) | `payload_in_a_recycled_file_is_never_replayed`, `part_of_a_torn_object_is_never_read_as_another_object` | Store |
| [Engines disagree](module-profile.md) on a module | `modules_at_every_limit_run_identically_on_every_engine`; `profile.test.ts` | Wasmtime and wasmi; V8 |
| A [timer's failure](timer-outcomes.md) is hidden | `failure_of_a_timer_is_reported_beside_the_outcome_of_the_message` | Cluster |
| A verdict [outlives its input](readable-evidence.md) | `verdicts.test.ts`, `convictions.test.ts` | Browser |
| A command [destroys a file, or acts on a copy's original](../bugs/operator-mistakes.md) | `no_output_replaces_a_key_an_input_or_a_file_of_the_network`, `copy_of_a_running_cluster_does_not_start_until_the_original_stops` | Cluster |
| A [stream continues](cursors.md) after a restore | `restored_network_ends_every_stream_and_refuses_every_lost_cursor`; `cursors.test.ts` | Cluster |
| A cached registry is ahead of a restored network | `network_restored_from_a_backup_taken_under_load_passes_the_audit` | Cluster |
| An [upgrade changes a value](state-encoding.md) | `nested_options_and_units_are_kept`, `conversion_that_would_lose_a_value_fails_with_its_path`; `scripts/test-interface.sh` | Unit; a new project |
| What is signed [differs from what was typed](exact-input.md) | `numbers_in_text_are_encoded_exactly`, `text_that_a_json_parser_would_change_is_refused` | Unit |
| An upgrade [changes a payload's meaning](upgrade-compatibility.md), or control is lost | `incompatible_upgrade_is_refused_by_default_and_names_the_difference`, `control_is_not_lost_silently`; `upgrades.test.ts` | Cluster |
| Evidence hides what it does not cover | `coverage.test.ts` | Browser |
| A [replaced administrator key](administrator-rotation.md) forges a registry | `registry_that_a_replaced_administrator_key_forged_is_disclosed_or_refused` | Command line |
| A network of an earlier release does not open | `network_opens_without_the_nodes_that_have_left` | Harness |
| A [revoked key](owner-policy.md#revocation) adds code | `revoked_owner_neither_upgrades_nor_spawns_and_still_pauses` | Cluster |
| Success is reported before an fsync | `commands_sync_their_files_and_directories_before_they_report_success` | Cluster |

## One user or node stops others

| Kind | Test | Runs in |
| --- | --- | --- |
| A module takes unbounded time or memory to compile | `small_modules_with_the_largest_expansion_compile_in_bounded_memory`, `uncompilable_module_is_reported_once_and_stops_only_its_own_processes`, `uncompilable_module_gives_no_verdict_and_does_not_block_the_audit` | VM; harness |
| Nobody can [stop a loop](owner-policy.md) | `pause_stops_a_loop_survives_a_restart_and_loses_nothing`, `runaway_is_throttled_and_its_owner_is_told` | Cluster |
| Strangers fill the disks | `new_network_is_closed_and_the_administrator_limits_owners`, `bound_on_strangers_holds_against_escalation_and_costs_no_grant` | Cluster |
| One owner takes a unit's loads or memory | `load_does_not_wait_behind_those_of_another_owner`, `growth_of_one_owner_does_not_evict_the_states_of_another` | Harness |
| A fork bomb or broadcast fills shared queues | `spawn_counts_as_several_messages`, `delivery_waits_neither_behind_nor_for_the_credit_of_another_owner` | Harness |
| Requests run on the commit's thread | `flood_of_listings_has_short_rounds_and_takes_turns_with_other_clients` | Harness |
| A unit floods a lane with cursors | `cursors_of_one_unit_are_limited_in_size_and_rate` | Simulator only |
| The target of a flood [pays for it](metering.md) | `requester_pays_for_failure_replies` | Harness |
| One backlog blocks a gateway's other users | `backlog_of_one_owner_does_not_delay_another_user_of_the_same_client` | Cluster |
| Large messages delay all lanes | `sync_never_seals_and_the_fullest_lane_is_told_before_the_store_is_full`; `large_messages_of_one_client_delay_only_their_lane` | Store; simulator |
| One owner's loops take every worker | `long_tasks_of_one_owner_delay_neither_another_owner_nor_other_work` | Unit |
| Timers and checkpoints are not metered | `timer_pays_for_its_fan_out_in_another_lane`, `loop_pays_for_its_checkpoints_and_a_single_message_does_not` | Harness |
| Two units attest a premise that never exists | `false_premises_of_one_committee_cause_one_short_rollback` | Simulator only |
| Blocked output stops a node | `nodes_serve_and_stop_while_their_standard_error_is_full` | Cluster |
| A quota blocks or delays a remedy | `command_totals_start_a_rate_limit_and_block_no_key`, `rate_limit_delays_no_pause_until_a_key_has_thousands`, `proof_is_published_although_the_registry_exceeds_a_blob` | Unit |

## Monitors and errors that hide the cause

| Kind | Test | Runs in |
| --- | --- | --- |
| ["Ready"](health.md) with full disks, or without a role | `full_disks_are_named_everywhere`, `loss_of_a_role_is_an_outage_that_ends_when_it_returns` | Cluster |
| A removed, duplicated or convicted key is not named | `removed_node_that_still_runs_names_its_key`, `second_process_with_a_nodes_key_is_named`; `convictions.test.ts` | Cluster |
| Clocks and partitions are not named | `crates/health/tests/assessment.rs` | Built surveys |
| A client's timeout has no cause | `health.test.ts` | Cluster |
| No histograms, alerts or dashboard | `prometheus.test.ts`, `grafana.test.ts` | Prometheus |
| Streams stall behind a proxy, or end silently | `nginx.test.ts` | nginx |
| A guest's failure cannot be examined | `slot_is_replayed_with_its_log_backtrace_and_fuel` | Cluster |
| An operator's mistake has no clear error | `low_open_file_limit_is_named`, `repeated_add_node_adds_one_node`, `nodes_exit_when_their_cluster_directory_is_deleted` | Cluster |
| Checkpoint objects are never freed | `superseded_checkpoints_are_freed_and_every_slot_still_verifies` | Cluster |
| Keys and addresses cannot change; no IPv6 | `nodes_move_under_load_after_the_administrator_key_is_rotated`, `node_registered_by_name_listens_on_both_address_families` | Cluster |
| An [installed binary](install-speed.md) is slower | `scripts/check-packaging.sh` looks for the AVX-512 backend | The binary |
| A blocked fsync is "healthy" | `blocked_fsync_is_named_and_counts_against_the_quorum` | Cluster |
| Damage in a data lane raises no alert | `damaged_segment_of_a_data_lane_raises_that_lanes_gauge` | Harness |
| Slowness is "healthy", or blames the wrong node | `slow_commits_name_the_disks_of_the_quorum`, `node_that_runs_a_sixth_of_the_time_is_named`; `successor_of_a_slow_leader_is_not_blamed` | Cluster; built surveys |
| Tolerated misconduct is not reported | `only_a_repetition_accuses_and_only_for_a_while`; `veract-blackbox alerts` | Unit; cluster |
| Counters fall while a lane is busy | `counters_of_an_unresponsive_machine_do_not_fall` | Host |
| Another release is "down"; false forecasts and remedies | `node_of_another_release_is_not_down`, `new_network_has_no_disk_forecast`, `proof_file_without_a_genesis_file_asks_for_one` | Built surveys; cluster |
| A user's text acts as markup or controls a terminal | `untrusted_text_neither_controls_the_terminal_nor_forges_a_line`; `untrusted-text.test.ts` | Cluster; browser |

## The explorer

All run in the browser, from `explorer/test`.

| Kind | File |
| --- | --- |
| A bid's fate, sender, time and rivals are not shown; no file proves a cascade; no report | `explorer.test.ts` |
| A phone, a keyboard or plain HTTP does not work | `explorer.test.ts`; `other-browsers.ts` for Firefox and WebKit |
| Pages do not update; long logs and cascades, and binary payloads, are cut or misread | `processes.test.ts` |
| A page is "healthy" while its node is gone; held or settled bids are "in progress" | `outages.test.ts` |
| A process's code, controller and retirement are not shown | `code.test.ts` |
| Only the example auction is decoded; an unbacked bid seems to count | `coverage.test.ts` |
| A link or a dropped genesis file erases a verdict; a failed one cannot be saved | `verdicts.test.ts` |
