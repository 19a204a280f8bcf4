# One thread per job on a storage node

## Problem

One machine held the Raft log of the cuts, all data lanes, the lanes that the node led, and their requests.

- On 1,000 nodes at 60,000 messages/s its thread was busy 75% of the time on a lane leader, and an event took 3.2 ms to
  wait and run. Without the work as a replica it was 23% and 0.2 ms. Every hop passes that thread.
- One connection that pipelined `ListProcesses { count: 4096 }` to a lane leader raised all lanes to 2.2 s and caused two
  generations. A round was bounded by 512 KiB of packets, which is 1,000 such requests.

The second was one instance. These requests also did work on that thread:

| Request | Work |
| --- | --- |
| `GetHeads`, `CountProcesses`, `GetChannels` | 4,096 lookups; a hash for each unknown process; a scan of the uncommitted blocks |
| `FindProcesses`, and a listing's ranking | A scan of all heads. Its rate was limited, but not its length. |
| `GetRegistry` from a node, and a heartbeat with an old version | A copy of up to 4,096 records, and a proof that may read the disk |
| `ChangePolicy` | A signature check on the control lane's thread |
| Every read that a worker ran | Its response, up to 16 MiB, was encoded, encrypted and written by the machine's thread. |

## Options

None but the last was built. They were compared by what each needs.

| Option | Why not |
| --- | --- |
| Bound the work of requests, and keep one thread | Responses and replica work still delay hops. |
| The leader copies the lane's state at a generation's start | The copy takes time in proportion to the lane, inside a rollback. Each block is applied twice. Proofs need the shared Merkle tree, so a leader would still wait for its own node to append its blocks. |
| The leader takes the state, and returns it at the end | A generation's first cut must wait for a reply from another thread. Requests for that lane have nowhere to run but the leader's thread. |
| Each lane has a machine that always owns it | Two more hand-offs per push and one per lane and commit, on all 100 replicas. A generation becomes a protocol between 21 threads. |
| **Share each ledger under a read-write lock, with one writer at a time** | Chosen. Requests need to read the state from another thread in every option, so the lock exists anyway. |

The machines exchange typed local messages, which the simulator delivers like the node does. It does not interleave the
threads within a round, so the races were closed by construction:

- **The fence.** `Ledger::leader_generation` says in which generation the leader may append. The machine of the cuts clears it under
  the write lock before any change of its own, and the leader checks it after each lock. A command to stop would not do: it can
  be behind a proposal in the leader's inbox.
- **No waiting.** The machine of the cuts keeps its own list of each lane's uncommitted blocks, and learns those of its own
  leader when they are pushed. So it never locks a led lane within a generation. This also removed the separate limit that kept unpushed blocks out of a cut.
- **Commit against truncation.** A leader takes certificates straight from the cut leader, so it can commit a block between the other
  machine's check and its truncation. `truncate_after` checks again after the fence, and returns an error instead of panicking.
- **Reads in steps.** Between two steps of a request, blocks may be added, which is harmless, or undone. Each step checks that the last
  step's block is still in the ledger. It asks the ledger and not the log, because a Raft follower changes the two at different times.

Requests of nodes and of clients have a machine each, so that a client's large responses do not delay a unit's feed.

## Results

1,000 nodes at 60,000 messages/s, medians over the lane leaders. The second run also had chained proposals and the compact encoding, which
lighten the replica's work but not the leader's.

| | One machine | Separate machines |
| --- | --- | --- |
| Thread that a hop passes, busy | 75% | 27% |
| An event's wait | 3.2 ms with its round | 0.26 ms, and a round of 0.10 ms |

## Aligned pushes: built, and removed

In that run a block waited 46.6 ms for its certificate: 9.8 ms for its push, 16 ms for the votes on its cut, and 21 ms between those. Its premises are in other
lanes, so it waits for the slowest of their pushes, which is nearly a whole interval, and then half an interval for the next cut.

If all lanes push at one instant, those pushes are closed, because a premise is a hop older than its block. Block time gives every replica the same instants
without synchronized clocks. The cut then has to follow the last push: the cut leader waited for the lanes whose recent blocks were close together, for at most
half an interval, and later three quarters. Cuts could be 150 µs per voter apart instead of 200, so that one late cut did not make the following ones late.

Mean time from a block to its certificate in the simulator, without CPU costs, over 250 ms of load; in brackets the number of cuts. All have the new cut interval.

| Replicas, lanes, longest trip | Independent | Aligned pushes | And the cut waits |
| --- | --- | --- | --- |
| 5, 4, 0.3 ms | 4.05 ms (181) | 4.36 ms (145) | 4.32 ms (121) |
| 40, 4, 0.3 ms | 11.3 ms (54) | 10.6 ms (48) | 8.97 ms (36) |
| 100, 10, 1.5 ms | 26.8 ms (19) | 24.4 ms (18) | 22.7 ms (14) |

That gain did not survive CPU time. The commits are 2a69107 and 82d9111, and the last has the complete design.

| Block to certificate, ms | Independent | Aligned |
| --- | --- | --- |
| 1,000 nodes, 60,000 messages/s; one run each, of builds that differ in more than this | 44 to 47 | 49 to 52 |
| Simulator with costs, after the checker's fix below; 40 replicas: normal load, twice that, and afterwards | 36.5, 71, 55 | 35.5, 74, 44 |
| The same with 100 replicas | 56, 73, 59 | 60, 88, 65 |
| Its p99 of settlement in a normal second | 120 | 133 |

The simulated rows are `disturb double-rate --duration 1 --cost-factor 0.7`, one seed each. A replica needs about 20 ms of CPU time for the pushes of one interval. With independent
phases that work overlaps the wait for the slowest lane. With aligned ones it all starts at the end of the interval, at the cut leader first, and takes about as long as the wait that it saves. The estimate
had allowed 7 ms for it, and the first simulations had no CPU time at all. An earlier experiment with aligned timers had also shown nothing, which was wrongly put down to saturated threads. Alignment
may pay once a replica's work per interval is a few milliseconds.

## The follower's thread

It was busy 52% of the time by the clock, and used 0.33 cores, in 1,230 rounds a second.

- A round that has only pushes no longer steps the replica, scans the lanes or parses deferred cuts.
- A certificate arrives with the next cut, and the commit of all lanes ran before that cut's fsync could start. Now a round commits 32 KiB and yields.
- Checks ran at low priority on every replica, the cut leader included. Only a lane leader's node has a reason for that.
- Pushes that wait for a worker share one batch of signatures. If it fails, each is checked alone.

These four were not measured separately. Together, with aligned pushes and a cheaper ledger in the same build, the median follower's thread was busy 38 to 42% of the time instead of 48 to 52%, and at 120,000
messages/s 56% instead of 80%. There an event waited 0.55 ms instead of 2.2, and a lane leader's node fetched no blocks instead of up to 78 batches a second. The thread's own CPU time fell from 0.33 to 0.18 cores,
but part of that moved: short rounds now run on the worker that delivers a result.

**A window that was too small.** That build allowed three tasks, to leave a worker of the shared pool to the votes. A task starts only at the end of a round, so the checker's throughput was three batches per round trip
through the machine. The cut leader's thread also handles 5,600 votes a second and was 70 to 90% busy, which made that about 24 MB/s: just the load. Its pushes waited 6.5 ms at 60,000 messages/s, 40 to 100 ms at 120,000,
and 100 to 170 ms across three regions, while a follower's waited 3 to 4. The p99 at 120,000 messages/s rose from 0.9 s to between 4 and 5 s. Now checks have a pool of their own, and up to 16 full batches queue in it.
Commits yield to running checks, and the cut leader compares the reported roots once per tick instead of in each of 2,000 rounds a second. This fix had not run on 1,000 nodes when this was written.

| Tried or considered | Outcome |
| --- | --- |
| Hold pushes for up to 2.5 ms, or until a cut needs them, to make larger batches | Built and removed before it was committed. The last pushes before a cut would be checked only after its arrival. So batches form only when workers are busy: 1.8 pushes on average at 60,000 messages/s, with aligned pushes. |
| Workers for every push, however small | It adds two hand-offs to an idle commit at the cut leader and two at each voter. Up to 4 KiB is now checked in the round. |
| Apply blocks on the workers, under a second kind of lease | Built later, without a lease: see [commits under pressure](commit-pressure.md). |
| Free committed blocks on a worker | Built with it. It replaced the rounds of 32 KiB and their yielding. |

## Reads while nothing is certified

A read waited for the certificate of the replica's last block. When all disks filled in the middle of a write, that never came. Answering from the certified state at once
would be allowed, but a client that holds an assignment would then often not find its slot at a follower. So a read waits for 500 ms, and then undoes the uncommitted blocks' heads in a
map of its own. Further reads use that map until the lane commits again.

## Mistakes

- The split published the control lane's registry only when a block was committed, and so not after a replay. One seed in a hundred found it; the 32 that ran before landing did not.
- The request machines appeared in a node's status as ready lanes, also behind the restart gate.
- A failover test slowed the workers of "a follower", which was by chance the cut leader. That had been harmless while small tiers checked blocks on their connections' threads. A cut leader whose
  workers stall now stalls the cuts at every size. It is replaced after 3 s if its fsync or its probes are slow too, which has a test. A stall of only the checking workers was detected only [later](commit-pressure.md#slow-and-late-leaders).
- Removing the alignment made a test of recovery miss by 0.5 ms. The stage histograms put the tail at the schedulers: a proposal into an empty pipeline passes its pacer but was charged to it, so a debt of seconds outlasted each reduced credit.
- The test harness first copied each broadcast for every recipient, which made one test three times slower. It looked like a regression of the product.

## The rules and their reasons at `6c43a3e7`

| Rule | Reason |
| --- | --- |
| A lane's leader writes that state, until the machine of the cuts takes it back to start a generation. | No block follows a truncation, and within a generation neither machine waits for the other. |
| A request holds the state's lock for at most 128 heads, one partition of a scan, or one list of channels. | A flood of reads delays no block. |
| A read waits for the certificate of the blocks that it has seen. After 500 ms without one, reads show the certified state at once. Reports and denials keep waiting. | Reads go on while disks are full. A proof of absence must cover every block for which the node has voted. |
| Workers on three quarters of the cores, and at least four, decode pushes, verify their signatures and append them, in up to 16 batches at a time. A batch takes up to 256 KiB of one lane's waiting pushes, and further lanes up to 64 KiB. | Batches and chains of proposals grow with load. |
| A worker appends only a block that continues the generation at the end of its lane. The machine alone removes blocks. | Each height of a generation has one block, so the order of the workers does not matter. |
| One worker commits the certified blocks of all lanes. The machine checks or commits up to 4 KiB itself. | No cut or vote waits for that work, and an idle commit wakes no worker. |
| On a lane leader's node those workers have low priority, if there are at least three storage nodes per lane and it does not lead the cuts. | A quorum can do without that node. |
| A round of any role handles the events of nodes for at most 5 ms, and those of clients for 1 ms. | Timers run during a flood. |
