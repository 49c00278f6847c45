# One loop a node

**The problem.** Wake-ups, TCP, Go's scheduler and the links were the largest single cost on `meridian`, 669 of 3,135 µs a payment, and most of the cost at low rates.
Each link had a goroutine to read it, and another for each write. Each of their system calls could wake Go's monitor thread.

**The decision.** One *pump* reads all of a node's sockets through an epoll set of its own (`link/pump.go`). The core's goroutine turns it, runs the round and writes (`node/loop.go`).
A node that is busy and has threads to spare hands the same pump to a goroutine beside it, so there is one copy of the logic (`link/drive.go`).

**The table.** One run of each, on four cores of a busy machine, with nothing else changed. `tiny` ran at 200,000 an hour.

| | Before | After |
|---|---|---|
| `tiny`: CPU a payment | 36.8 ms | 29.5 ms |
| `tiny`: p50; p99 | 41; 103 ms | 21; 80 ms |
| A fair queue's item; a room's; a rate limit's charge; a timer | 501; 306; 288; 593 ns | 277; 230; 38; 122 ns |
| Their allocations | 2; 1; 0; 2 | none |

## Pacing, on 32 cores

`meridian` for 12 s, one run of each, in this order, with the other roles already rebuilt. A first run of the defaults on the fresh machine failed, with a p99 of 5 s, and is left out of the table.

| At 40 million an hour | CPU a payment, ms | Of that, replicas | p50; p99, ms | Kept |
|---|---|---|---|---|
| The defaults | 2.03 | 0.94 | 294; 495 | |
| Rounds up to 10 ms apart, in place of 6 | 2.02 | 0.95 | 226; 418 | no |
| No extra round for a sync that has just ended | 2.12 | 1.05 | 203; 328 | yes, since it is simpler |
| 25 ms of timer slack for a replica's monitor thread, in place of 3 | 1.98 | 0.88 | 279; 428 | yes |
| Go's own pacing of the collector | 2.13 | 1.01 | 242; 420 | no |
| No burst of rounds | 2.10 | 1.00 | 212; 340 | no |

**These say little, and the reason matters.** The pacer sleeps only as much as it must, so it keeps about 23 cores busy at any rate from 16 million up. A saving then shows as a shorter delay, and the host's noise hides that. Tune it at the top rate.

At 66 million an hour, after another failed first run, rounds up to 12 ms apart passed, with a p50 of 333 ms and a p99 of 554. With 6 ms the run failed: 97.9% were paid, and the p99 was 1,726 ms.
That is one run of each, and the host was noisier in the second. `periodPerWait` and `maxPeriod` were left at 6, since the marks under floods and faults were not checked at 12. **Try that first.**
All these runs but one had the extra round, which the product lacks. Commit f61382ff has it, with the other trials of pacing and of pages.

The slack was kept because it also won side by side, where replicas used 10% less. At 2 million an hour it gave 19.7 ms a payment and a p99 of 58 ms, against 20.0 and 74.
On one machine, by turns, that rate cost 17.5 ms with a p99 of 64, against 23.3 and 76 at 701b10d5, in one run each. **The goal was a half, and it is missed.**
The collector now has room for a second's garbage, up to 32 MB a thread (`cli/collector.go`). Its gain above is within the noise.

## How it works

- **TLS never waits.** After the handshake the socket is duplicated and Go's copy is closed. `crypto/tls` then reads from what the pump has put in a *carrier*, and gets a temporary error when that is empty. It writes to a buffer, which the socket takes when it can.
- **The epoll set is one file to Go.** So the HTTP server, handshakes and jobs run while the loop sleeps, and a local wake-up is a change of deadline, with no system call. A loop that never sleeps bounces off an eventfd every 2 ms, since after `runtime.Gosched` Go does not look at its sockets.
- **Buffers are lent.** The first version kept each link's own, and dropped any over 256 KB. On `corridor`, growing them again for large entries took 11% of the replicas' time outside the store.
- **A batch is one entry in the inbox.** Its sender is charged after each 125 µs, and the rest is put back.
- **Every defence is as it was:** the window of unhandled messages, each peer's rate, the lobby and tickets, the second connection, the watchdog and the detours. No test of them was changed.

## Options

| Option | Result |
|---|---|
| Block in `epoll_wait` without telling Go, as the skeleton does | Not built. Every other goroutine would starve, and the monitor thread would never sleep. |
| `kqueue` for macOS | Not built, since we could not run it. There each link is *streamed* by a goroutine, through the same decoding and limits. Tapped links need that anyway, so it is tested on Linux, and the tests of `link` and `node` pass with the pump switched off, but for that of a partition. |
| One reading of the clock for each batch | Rejected. A peer's few dear messages could then overrun its turn many times. The clock is now read once for each input, where it was read three times. |
| Rounds at least 3 to 12 ms apart on a calm machine | The median went from 26 ms to between 40 and 133, and the CPU stayed between 24 and 30 ms, against 26. Not kept. |
| Huge pages for the whole program; and for the first 6 MB of each heap | 1% less CPU; and 4%, for 13% more memory. Linux already maps most of the program so. Not kept. |
| A notary on one thread | 13% less of its CPU at a low rate. At a high one it needs the second. Not kept. |
| No batch scheduling | 26 to 29% more CPU, in two runs. |

The last four ran on an eighth of Meridian, with 6 ledgers, 38 connectors and 4 notaries. Single runs on a shared machine differ by a tenth. So for the two before the last, two networks ran at once on the same cores, one with the change, and roles that it did not touch then mostly agreed within 3%.

## Wrong guesses

We expected the loop to halve the cost at low rates. It removed a fifth. A payment there is about 100 rounds, over all nodes, and a round costs some 250 µs however little it does, because everything that it touches is out of the cache.
These were the causes of rounds on the small Meridian, at 70 payments a second:

| Cause | Rounds a second |
|---|---|
| Raft's messages; a replica's syncs | 1,454; 1,286 |
| Votes and leaves, at a ledger | 643 |
| A ledger's news, at a connector or a wallet | 837 |
| A notary's timers that sent nothing; its syncs; submissions; votes | 338; 293; 267; 255 |
| Lazy messages falling due, which now need no round of the core | over 260 |
| Ticks; readings of the disk; answers to pings | 180; 65; 113 |

So what is left is the number of messages and syncs, and not the way that they are carried. Of all the CPU there, sending was 10%, receiving and decrypting 6%, Go's scheduler with its sleeps 11%, and its monitor thread 4.5%.

## Fixed limits

A link is not read while 128 KB of its messages wait, or 512 KB if it is urgent. On a crowded machine a peer is read at 16 MB a second, and elsewhere at 64 or more. One goroutine decrypts and decodes for a whole node, and encoding is always on the core's.
