# Gaps in the trust model

[The first review](../measurements/code-review.md) left four gaps. Each is judged here against two rules: a storage node may
fail but cannot forge data alone, and fewer than the threshold of one committee collude.

## One lying storage leader

**Forged entries were a fault.** Followers checked only continuity, and compute units execute what is certified.
So a leader could invent a message from any user. Only a later `verify` would notice.

| Option | Cost | Decision |
| --- | --- | --- |
| Every follower checks every signature | Storage's signature work times the replica count | Not built |
| Compute units check the signatures | Feeds need proofs, and the forged entry is already certified | Not built |
| Every follower checks the scheduler's signature | One check per proposal and follower | Chosen |

The scheduler and the leader each check the client and committee signatures, so forging now needs both.

The cost was below the noise of a shared machine. `bench market --duration 4 --processes 20000`, optimized
development build, 60,000 messages/s, alternately with and without the check:

| | With | Without |
| --- | --- | --- |
| Settlement p50, ms | 72, 342, 146, 58 | 103, 66, 146, 53 |
| CPU per message, µs | 238, 125, 173, 255 | 225, 235, 165, 271 |
| Ed25519 verification and SHA-512 in a profile of the whole machine, last run | 3.9% | 4.2% |

These runs exclude only a large cost. With 100 replicas each still checks every proposal; that was not measured here.

**False convictions were a fault,** because a conviction is permanent. Each follower now replays the proof before it
appends the block. This is in the control lane only.

- A check on the connection's thread would stall every lane for the seconds that a replay takes. The append waits
  while a worker checks it, which Raft treats as a delayed packet.
- A check under the follower's registry could refuse an honest block for ever: a later conviction invalidates some
  proofs. Followers use the registry inside the file. The leader requires the same verdict under both.
- Convictions that the registry already has are certified, and are not replayed during a refill.

Tests: `entry_that_no_scheduler_signed_is_never_certified` and
`conviction_is_certified_only_with_a_proof_against_its_culprit`. Each also certifies the honest block.

**Speculation adds a path.** Units attest the outbox of an uncertified block that any storage node sends them, and
a leader could admit those messages although their premise is false. The scheduler's signature is then genuine, so
the check above does not help: replicas must check premises too, and [now do](speculation.md) before they vote. With `speculation = false`, a unit now ignores
such blocks.

**Left:** Raft's messages, relayed senders, channel numbers, heartbeats and a grant's state are unsigned. A liar can
stop a lane, hide a delivery, make followers truncate a block whose certificate they have not seen, or mislead a
scheduler into a rebinding. Closing these means Byzantine consensus, with another round per block. The model assumes
that storage does not lie.

## Keys of a past majority

Left. It needs a majority of a replica set, which is outside the model. Refusing old replica sets would invalidate
saved assignments, and P1 says that they stay valid. Refusing them only online protects nobody who starts from
genesis, because the same keys can certify a registry without their removal. Forward-secure signatures would close
it, but change every vote. Operators must destroy a removed node's key.

## Two colluders frame a third unit

This is outside the model, but the damage was larger than documented. Results name no parent, and every unit
answered `GetResults` for every process from its latest checkpoint. So with one false checkpoint, two members could
collect a false result from every unit of the network and convict them all at once. Units outside the committee now
refuse (`only_members_sign_results_that_follow_from_a_checkpoint`).

Colluders can still frame the third member and then each substitute in turn, until someone refutes their checkpoint.

| Option | Why not |
| --- | --- |
| Start a proof only at the preceding checkpoint | Colluders sign a true one for the proof and a false one for the lane. |
| Start only at a checkpoint that the accused signed | A liar signs none. |
| Convict only a threshold of signers | Two honest substitutes restore the same false checkpoint. |
| Attestations name the checkpoint of each restored process | Sound, but the log must store 64 more bytes per such process and batch, and the signed format changes. This is the fix if the model must cover it. It was [built later](origins.md). |

## Anonymous clients fill disks

Left. Fees are out of scope, and keys are free, so a quota per key limits nobody. A quota per address misses the
cheapest attack: one message to a process that keeps sending to itself. A list of admitted keys would have to be an
admission rule, since escalation replaces a scheduler that refuses a valid message. A full disk refuses writes and
loses nothing, and local clusters listen on loopback only. Other networks need a firewall.
