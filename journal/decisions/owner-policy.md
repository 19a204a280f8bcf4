# Pauses, throttles and limits of owners

## Problem

A guest that sent itself two messages wrote 60 MiB/s, and one whose `init` spawned two children made 1.2 million
processes in 34 s. Both resumed after a restart. Nobody could stop them, and nothing limited an owner.

Unless a section says otherwise, timings are from the dev profile, on a 32-core machine with a load average of 60 to 200 from other builds.
They show what works, not how fast. `scripts/measure-runaways.sh` repeats the latency measurement.

## Where a process is held

| Option | Why not, or why |
| --- | --- |
| The scheduler refuses deliveries of a paused source | It needs the owner of a process in another shard. Senders would retry and escalate for ever. |
| The unit executes, and keeps the outbox | Held outboxes fill the delivery budget, which every owner shares. |
| **The unit does not execute** | The outbox stays in the log, and the cursor's `Replay` obligation already makes that durable. |

Not executing is not enough for a 2 s bound: an owner may have 8 MiB of unconfirmed deliveries, and a shared window
drains 4,800 per second. So a pause drops them, and recovers the process from the first, as after a restart.
No delivery code knows of the policy.

## Who owns a process

Schedulers did not know, and units learned it only from the loaded state. `Head` now has the owner: 32 more bytes per
process on storage nodes and schedulers. A 7-byte tag would fit in its padding, but a key with the victim's tag could
then pause the victim. The registry cannot check ownership, so it stores a process's pause under its signer, and the
pause applies only if that is the owner or the administrator.

## Finding a runaway

| Option | Why not, or why |
| --- | --- |
| Each unit throttles by its own count | A cascade over 20 shards reaches 20 times the limit, a restart forgets it, and no auditor can tell held from lost. |
| The scheduler of the cascade's first shard, which relays all results | It is not trusted, and results are best effort. |
| **Units report, the control lane sums and records** | Public and durable. It takes the threshold's value per shard, so one unit can do nothing. |

Meters are per owner and cascade, and count what that owner's processes send. A throttle of the whole cascade would
stall any auction that a runaway sends to, since a process executes in order. This is not airtight: a process that
answers each message of a flood with a larger one can pass the limit itself. Its owner can lift that.
[Metering](metering.md) has since moved that cost to the flood's owner.

Counting every cascade needs a table insertion per message. Sampling by message id, one in 4 KiB, leaves most small
cascades without a meter.

## Other instances of the kind

| Instance | Fix |
| --- | --- |
| Every timer starts a new cascade, so a timer loop or a fork bomb through timers never passes a cascade limit. | An owner's timers share a meter that decays. |
| A runaway runs at full speed until its limit, and a client's 1 MiB messages are no cascade at all. | Both yield while other owners are busy. |
| A client escalates to the lane leader, whose forwarded messages a scheduler must take. | The leader has its own buckets. |
| One key takes a whole rate bound, and nobody else can bid. | Half of the burst is for keys that have not just sent. |
| One owner's 32 slow replays take every load slot, or its large ones both replay permits. | Reserved slots, and a gate per owner. |
| One owner's new states evict those of all others. | Owners within an equal share age 32 times slower. |
| A paused owner's queued entries keep half of the lane's queue budget. | They return to the log. |
| 300,000 held records are sorted for each cursor. | A held record with a logged obligation is quiescent. |
| Policy commands grow the registry, which every fraud proof holds. | 2,000 per key and 20,000 in all. |
| A shard with 600,000 processes cannot be handed over. | See below. |

## Revocation

`policy revoke` first checked only what the key itself uploaded and spawned. The key could still upgrade its processes and
spawn through them, and lost the right to pause them. The ways to add code or processes, and where each now ends:

| Way | Check |
| --- | --- |
| A client's upgrade | The scheduler, and the lane leader for an escalation |
| Passing control to a fresh key or to a process, which then upgrades | The same; a fresh key also fails because the owner is not admitted |
| A process of the owner spawns, upgrades or passes on control | The compute unit holds that slot, as at the process limit |
| A replaced administrator key | It counts as revoked |

Failing the spawn inside the VM was rejected, because a replay would then depend on the policy. Requiring an admission
of every controller was rejected, because admitted owners may already use controller keys that have none.

## Lifetime totals

Totals of 2,000 commands per key and 20,000 in all kept the registry small enough for a published fraud proof (24 MiB). But a
key that paused with its last command could never resume, ten keys could use up everybody's pauses, and one key could use up
the 100,000 modules, and with them everybody's upgrades. Each total now starts a rate limit at the control lane's leader.

| Option | Result |
| --- | --- |
| Exempt `pause` and `resume` | Alternating them grows the registry at the commit rate. |
| An interval that grows with the count | Growth falls to the square root of time, but a busy open network would wait hours for a pause. |
| **One record per 20 s and key, after a burst of 100** | By arithmetic a key adds at most 0.74 MB a day. The administrator's pause of that owner stops it. |

Unlisted keys of an open network share one bucket, so a user with many keys can delay their commands. Admitting a key gives it its own.

That left two faults. **A pause could wait 20 s.** Reserving half of the burst for pauses only moves that to the 51st. A pause of something
that its signer has not paused is now free, and only a charged `resume` makes room for another, so growth at most doubles. The registry cannot
check that a process exists, so a key has 2,000 standing pauses of single processes, and unlisted keys need fewer than 20,000 rules in all.

**After four weeks of that growth no fraud proof fitted a blob.**

| Option | Verdict |
| --- | --- |
| Leave out the policy records | Each record's hash covers the whole previous one. |
| Verify under the follower's own registry | A later conviction invalidates some proofs, so an honest block could be refused for ever. |
| Always publish without the registry | A download by hash would stop being a proof file, which it has always been. |
| **Omit the older records only if the file is too large** | The format already has `base_version`. Storage adds them from its log, and readers from the network. The last 4,096 stay, for a follower that has not committed them. |

## What failed

- **Members that are ahead.** When a fork bomb was throttled, one member had 4,207 channels that no other had executed.
  It asked for attestations twice a second, and the others served stale duplicates: 11,734 assisted deliveries in 10 s
  advanced about 600, and two storage nodes used half a core each for minutes. A new runaway now drops its owner's
  unconfirmed deliveries, and queued reads expire.
- **The restart after a pause took 91 s.** The units were not the cause: they held 309,679 processes after 437 loads.
  Handing over the bomb's shard took 1.3 to 4.2 s in single rounds of the leader and the scheduler, so each grant
  timed out and was offered again. Both now handle 5,000 items per round, between their heartbeats.

## Figures

The market's latency beside the three offenders, in two runs. The machine was overloaded threefold or more, and the
p99 alone is tens of milliseconds on a quiet one, so these neither meet nor refute the target of twice the normal p99.

| Run | p99 alone | From the start of the runaways | Once they are throttled | Ready after the pause and a restart |
| --- | --- | --- | --- | --- |
| Before the two fixes above | 1.6 s | 11.2 s | 25.5 s | 15.5 s; 91 s with another bomb |
| After them | 3.2 s | 6.7 s | 1.5 s | 16.2 s; 15.2 and 19.5 s with that other bomb |

Of those 19.5 s, storage took 7 s to open, and a unit 9 s to recover 310,000 obligations. The one grant took 3.6 s.

| Work | Result |
| --- | --- |
| `pause --owner` of an unthrottled fork bomb and doubling loop, three times | No entry later than 0.2 s after the command started |
| Both throttled, for 30 s | A storage node received 12.5 kB/s, no node used more than 7% of a core, and no delivery was assisted |

## Release builds on a quiet machine

`e729916` and `24bbc53` ran alternately, three times each, on an idle 32-core AMD EPYC virtual machine. The test was that of
`scripts/measure-runaways.sh`, with phases of 8, 20 and 8 s and without its audit. No bid stayed unsettled.

| Measured | `e729916` | `24bbc53` |
| --- | --- | --- |
| p99 alone, ms | 31, 31, 31 | 30, 32, 32 |
| From the start of the runaways | 149, 184, 190 | 72, 99, 130 |
| Its first second | 281, 308, 353 | 192, 237, 283 |
| Its later seconds | 48 to 78 | 47 to 85 |
| A market that starts once they are throttled | 118, 94, 101 | 84, 83, 173 |
| Its first second | 197, 193, 146 | 125, 140, 224 |
| Its later seconds | 43 to 71 | 40 to 58 |
| Entries after the pause | None | None |
| Ready after a restart, s | 4.2, 5.1, 4.8 | 2.0, 2.0, 1.8 |

**The target of twice the normal p99 is missed in every run,** mostly by each market's first second. Of the later seconds, 47 of 57
meet it before the throttle, and all 21 after it. An earlier run met it after the throttle, with a 20 s phase and a normal p99 of 45 ms.

The counters of `24bbc53`, over all nodes and owners:

| Counter | Alone | Seconds 0 to 4 of the runaways | Seconds 4 to 20 |
| --- | --- | --- | --- |
| Mean `proposal_to_receipt`, ms | 5.0 to 5.5 | 10.7 to 15.1 | 5.9 to 6.2 |
| Mean `block_to_certificate`, ms | 4.0 to 4.4 | 4.6 to 5.0 | 4.5 to 4.8 |
| Rounds above 5 ms, per second | 0.6 to 0.8 | 23 to 33 | 4 to 8 |
| Executed slots per second | 60,000 | 75,000 | 66,000 |

The nodes used at most 16 cores, and there was no generation, credit reduction or round above 25 ms. So the commit keeps its
speed, and the wait lies between it and the schedulers. The likely cause is the traffic that is not paced yet: a cascade's first
2 MiB in each shard, each bucket's burst of one second, and the client spam that runs at full speed until the market's first 500
messages. The last would explain the third phase, where the runaways are already throttled. No run isolated one offender or changed
those sizes, so that is not confirmed.

## Faults, their tests, and a check on real nodes

A model that wrote none of the fixes repeated these faults on local clusters with four schedulers, three units and three storage
nodes, unless the row says otherwise. Builds were of `4006f76` (release) and `bff61f3` (dev). The load average was 35 to 135 on
32 cores, so only orders of magnitude count. The victim runs 20 ten-hop cascades per second, or single messages.
The named tests were not run again for this check, on either version.

| Fault | Test, and where it runs | On real nodes |
| --- | --- | --- |
| A stream continues silently after a restore | `restored_network_ends_every_stream_and_refuses_every_lost_cursor`; cluster | Not repeated |
| An upgrade turns `Some(None)` into `None` | `nested_options_and_units_are_kept`; unit | The value is kept. |
| Signed JSON differs from the typed text | `numbers_in_text_are_encoded_exactly`, `text_that_a_json_parser_would_change_is_refused`; unit | Not repeated |
| An upgrade swaps a payload's variants | `incompatible_upgrade_is_refused_by_default_and_names_the_difference`; cluster | Not repeated |
| Evidence hides what it does not cover | `explorer/test/coverage.test.ts`; browser | Not repeated |
| A network that lost a storage node under `c9b2b94` does not open | `network_opens_without_the_nodes_that_have_left`; harness | With five storage nodes, less one: it opens, settles and passes the audit. |
| A revoked key adds code | `revoked_owner_neither_upgrades_nor_spawns_and_still_pauses`; cluster | Upgrade, spawn and `set-controller` are refused. Its process's spawns wait for a new admission. It can pause. |
| A backup is complete before it is synced | `commands_sync_their_files_and_directories_before_they_report_success`; cluster | Not repeated |
| A fork bomb over all shards; a broadcast | `spawn_counts_as_several_messages`, `delivery_waits_neither_behind_nor_for_the_credit_of_another_owner`; harness. None bounds the victim's latency. | **Still delays the victim;** see below. |
| One connection pipelines listings | `flood_of_listings_has_short_rounds_and_takes_turns_with_other_clients`; harness | With 1,000 in flight and 20,000 processes: p99 22 ms, against 37 alone, and no rollback. |
| A unit floods a lane with cursors | `cursors_of_one_unit_are_limited_in_size_and_rate`; simulator | Not repeated: it needs a dishonest unit. |
| The target of retries is throttled | `requester_pays_for_failure_replies`; harness | With a cascade limit of 16 MiB for both, only the requester is throttled and named. The target answers within 0.4 s, also under default limits. |
| One backlog blocks a gateway's other users | `backlog_of_one_owner_does_not_delay_another_user_of_the_same_client`; cluster | Beside 12,288 slow messages over HTTP, 24 of 24 requests succeed, within 70 ms. |
| 1 MiB messages delay all lanes | `sync_never_seals_and_the_fullest_lane_is_told_before_the_store_is_full`; harness. `large_messages_of_one_client_delay_only_their_lane`; simulator | At 47 a second and 20 ms per `fdatasync`: **p99 680 ms,** against 120 alone. It was up to 11 s. |
| One owner's loops take every worker | `long_tasks_of_one_owner_delay_neither_another_owner_nor_other_work`; unit | Beside 20 loops a slow message takes 60 to 200 ms, against 70 to 100 alone. |
| Timers' fan-out and checkpoints are not metered | `timer_pays_for_its_fan_out_in_another_lane`, `loop_pays_for_its_checkpoints_and_a_single_message_does_not`; harness | Both are throttled within 17 s. Storage grows for up to 25 s more, by 60 and 300 MB, and then stops. |
| Two units attest a premise that never exists | `false_premises_of_one_committee_cause_one_short_rollback`; simulator | Not repeated: it needs dishonest units. |
| An unread standard error stops a node | `nodes_serve_and_stop_while_their_standard_error_is_full`; cluster | Not repeated |
| A total of commands blocks a remedy | `command_totals_start_a_rate_limit_and_block_no_key`; unit | After 2,100 commands, `pause` and `resume` succeed, each within 20 s. |

The fork bomb and the broadcast ran alternately on both versions, twice each, at a load average of 35 to 63:

| Measured | `e729916`, release | `bff61f3`, dev |
| --- | --- | --- |
| The bomb is throttled after | 7 s, 6 s | 2 s, 1 s |
| The victim's worst second | 2.5 s, 1.6 s | 2.5 s, 1.0 s |
| Its seconds with a p99 above 0.5 s | 6, 5 | 3, 3 |
| Its worst second during broadcasts to 65,000 children | 0.53 s, 0.40 s | 0.63 s, 0.61 s |

The earlier throttle shortens the bomb's harm, but turns by owner did not lower its peak, or that of a broadcast. At a load average of 130
the victim waited 3.5 s. Then the mean `proposal_to_receipt` rose from 20 ms to between 110 and 380, and `attestation_to_quorum` from
2 ms to 270, while `submission_to_proposal` stayed below 10. So the bomb slows stages that all owners share, and a cascade has ten hops.
Pacing does not apply, since this victim sends fewer than 500 messages/s. Pacing beside any other owner, with an allowance
per cascade instead of per shard, is the next thing to try.

## Left open

- Turns are by key. In an open network a user with many keys gets many turns and many limits.
