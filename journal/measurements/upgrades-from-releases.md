# Upgrades of loaded networks from the four releases

An independent model tester followed the changelog's steps. No confirmed slot was lost or replayed differently. The host's load average was 40 to 260 on 32 cores, and the three
older binaries were built at optimization level 1, so the times are only upper bounds.

## Method

1. The release runs a market at 1,500 messages/s, three senders of relays, fan-outs, timers, traps and spawns, and enough messages of 1 MB to seal segments. From `e729916` on it
   also has an upgraded, a retired and a paused process.
2. Under that load its own binary records assignments, logs, results, state roots, queries, two bundles and a backup. The busy processes' logs and results are followed until
   the stop, and a third or an eighth of the market's processes is sampled. A cascade of 201 messages and a timer are started just before the nodes are stopped or killed.
3. The new binary starts the same directories. Under a new market, every recorded JSON field must be equal, and each root must follow from a full replay and from the committee.
   The cascade must settle, the timer fire once, and the pause hold.
4. After a restart with empty compute units, the comparison is repeated, and a whole audit must pass.

As a control, a network was rolled back to its backup, and the check reported the later assignments as lost.

## Runs

Each passed. `c9b2b94` cannot print results or list processes, so only the audit covers its market.

| Release | Storage nodes | Stop | New build | Assignments | Entries | Results | Audited slots | Ready after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `c9b2b94` | 5 | SIGTERM | `6c43a3e7` | 332 | 2,513 | | 35,721 | 1.2 s |
| `e729916` | 5 | SIGKILL | `6c43a3e7` | 511 | 16,510 | 16,511 | 64,615 | 1.7 s |
| `18840e1` | 5 | SIGTERM | `6c43a3e7` | 504 | 14,131 | 14,128 | 56,041 | 2.2 s |
| `aefc3b0d` | 5 | SIGTERM | `6c43a3e7` | 563 | 9,974 | 9,969 | 52,977 | 2.5 s |
| `aefc3b0d` | 11 | SIGKILL | `6c43a3e7` | 989 | 16,923 | 16,895 | 79,643 | 1.3 s |
| `c9b2b94` | 11 | SIGKILL | Test profile, with the fixes below | 406 | 2,844 | | 44,574 | 3.1 s |
| `e729916` | 11 | SIGTERM | The same | 593 | 7,937 | 7,935 | 97,152 | 8.1 s |
| `aefc3b0d` | 5, `replication_factor = 3` | SIGKILL | The same | 446 | 4,166 | 4,154 | 44,981 | 1.6 s |

The first five rows' scenarios passed twice more on later builds, `18840e1` with SIGKILL and `e729916` with SIGTERM. The tiers of 11 had an archive delay of 3 s instead of an hour, and received 72 more large messages. They deleted all 39, 24 and 26 segment
files that the release had written, before the second comparison. In the fourth and seventh row, the new build also restored the release's backup, and served its slots.

## Programs and installation

- The commands of `aefc3b0d`'s README and tutorial pass unchanged.
- The tutorial also passes when `aefc3b0d` runs it up to its first `veract upgrade`, and the network is upgraded there. Its old modules keep running. The upgrade is refused, and the tally no
  longer compiles with the new SDK, until the changelog's rows on upgrades and timers are applied.
- `cargo install --locked --git` of `63dc0688` took 45 minutes of user CPU time. With its sources deleted, an empty environment and an empty directory, `veract demo` passed in 2.3 s.

## Finds

| Find | Fix |
| --- | --- |
| The changelog said that earlier releases refuse an upgraded directory. `aefc3b0d` did so only by failing on an entry of version 6 in the write-ahead log. After a start without a message it ran and confirmed slots, and it knows nothing of deleted segments. No loss was seen. | The directory's version file has version 5, while log files keep 4. A start on a full disk may still leave it at 4. |
| [A transfer omitted stolen processes](../bugs/transfer-omits-stolen-processes.md). | They are listed. |
| [`usage --until` changed between runs](../bugs/usage-until-changes.md). | It waits, or refuses. |
| `policy admit` of a replaced key printed only "applied", although that key stays refused. | The command does admit the key's processes, so it still applies, and says that. |

Not checked: separate machines, histories above a few hundred MB, closed networks, and programs that use the Rust or TypeScript client.
