# Which thread runs a machine

## Problem

One hop is five one-way trips and an fsync, and a bid is ten hops in series. The usual asynchronous
design (reader task, channel, machine task, channel, writer task) wakes two more threads per trip than
the kernel needs. A loopback round trip on the test VM takes 85 µs, so each wake-up is a visible part of
a trip.

## Options

1. **A thread per lane.** Connection tasks and worker pools only queue events.
2. **Run inline.** The thread that delivers an event runs the round if the machine is idle. The lane's
   thread remains for timers, backlogs and machines whose rounds average over 300 µs.
3. **A Tokio task per lane** (not built). Its timers tick in milliseconds, and creating a machine blocks
   on the disk.

In both built options the thread that runs the round also writes to the sockets.

Measured with one cascade of 999 serial hops over 12 processes (`relay` in the stress example) on the
standard cluster, alternating three times. This was the optimized development profile on 32 cores
shared with compilers (load average 49 to 65), so only the comparison means anything.

| Per hop | Thread per lane | Inline |
| --- | --- | --- |
| Latency, ms | 4.88, 4.45, 4.09 | 3.63, 3.70, 3.49 |
| CPU of all nodes, ms | 11.6, 10.9, 10.2 | 9.1, 9.3, 8.6 |
| Voluntary context switches | 92, 86, 88 | 59, 60, 59 |

Inline is kept. Option 1 is the same code without the `run_round` call in `Lane::run_or_wake`.

## Costs and open points

- While a Tokio worker runs a round, no other may be polling sockets. The 300 µs threshold bounds the
  average delay. It is a guess, and the options have not been compared at saturation.
- With one message per batch, a profile put 47% of CPU time in the kernel, about half of that in waking
  threads. The largest named items in user space were curve arithmetic and allocation.
- An fsync still costs one hand-off, to the `Sync` pool.

## Huge pages

A first demo run used 16 s of system time. mimalloc asks for transparent huge pages: an idle node had 37
to 74 MB resident, against 18 to 25 MB with `MIMALLOC_ALLOW_THP=0`. Two demo runs each took 5.6 and 2.2 s
of system time with them and 1.6 and 1.5 s without, but the second bid settled in 51 and 44 ms with them
and 70 and 54 ms without. That is too noisy to decide, so the default stays until it is measured under
load.

## 200 nodes on one machine

80 schedulers, 100 compute units and 20 storage nodes (11 of 20), one run, same build and machine, load
average 51 to 72.

| Step | Result |
| --- | --- |
| `cluster up` | 2.8 s |
| Idle storage node | 5.8% of a core, 44 MiB, 24 threads, 91 descriptors |
| Idle scheduler; compute unit | 0.6% and 19 MiB; 0.4% and 22 MiB |
| 500 serial hops | 3.7, 3.5, 3.7 s |
| The same, right after killing a tenth of each role, one lane leader included | 8.5 s |
| Restarting those 20; `audit` | 1.2 s; no violation |

The extra 5 s were not traced. On the standard cluster, killing one node of any role added at most 0.1 s
to 50 hops, and killing one of each role together added 1.1 s.

Compute units grew to 29 threads and 186 MiB on average after their first module. The likely cause is
Wasmtime's compilation on Rayon's global pool, which has a thread per core. The node now sizes that pool
like its others; the run was not repeated.

## A wrong assumption

Local clusters find a node's process through the lock on its pid file, and took a free lock to mean that
the process was gone. The rolling restart test failed once in seven runs: the exiting process still held
its data directory. A starting node now waits up to 10 s for its directory and ports.
