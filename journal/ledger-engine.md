# The ledger's engine and storage

The aim gives all of a ledger's replicas 1.5 ms of CPU for each payment, and has the machine write 73,000 escrow records a
second. Every figure here was taken on a machine busy with other work, at a load of 65 to 250 on 32 cores. Read them as proportions.

## What we chose

**Our own log files, and Pebble for the rest.** Through Pebble, each entry would be written to its write-ahead log and again to a
table, only to be deleted. Two files that take turns need no renames, and after their first pass no changes of size. We did not
build the Pebble version.

**State reaches Pebble only at checkpoints,** one atomic batch for each 4 MB of log. Most escrows are prepared and settled between
two, so they are written once, under their cursor. A seal is stored with the first escrow that it settles. An account's
history index gets one key for each checkpoint, and not one for each escrow.

**Snapshots are incremental, and outside raft.** History never changes, so a follower needs only what lies beyond its cursor. That
let us keep the log short enough to live in memory, and gave the [restart rule](restart-rule.md) its copying for nothing.

**Raft runs in its plain mode, on the log in memory.** We hold back votes, acknowledgements and applying until the sync ourselves.
We had to for the leader anyway: raft's asynchronous mode would commit on two followers' word.

## Cost by the escrow

`BenchmarkEscrow` prepares and executes atomic escrows on three real replicas, with their callers, and without sockets or syncs.

| Escrows | Held besides | Bytes written for each, on each replica | One replica's Go heap | Restart |
|---|---|---|---|---|
| 100,000 | none | 1,990 | 18 MB | 99 ms |
| 600,000 | none | 2,356 | 19 MB | 172 ms |
| 100,000 | 100,000 | not comparable | 120 MB | 1,330 ms |

The first took 146 µs for each escrow and the third 173, so held escrows barely slow prompt ones. The second took 253, under a
heavier load. Run again on one thread, with the files in memory, the first used 161 µs of CPU and the second 195: the cost grows with
the slot index, and we have not measured beyond that.

In a profile of 400,000, garbage collection was 22%, the wire encoding 15%, Pebble's flushes and compactions 13%, and the slot
check 7%. Reusing three buffers took allocation from 51 to 43 KB for each escrow. `BenchmarkExpiries` refunds 20,000 escrows on
three replicas, one after another, in 0.4 s.

## Cost by the entry

An entry costs a sync and wake-ups on every replica, whatever is in it. We ran `tiny` at 2.5 million an hour for 12 s, which loads each
ledger about as the aim loads an average one. These are all the runs, in ms of the ledgers' CPU for each payment:

| Gap between entries | Appends to the spare follower | Runs |
|---|---|---|
| none | at once | 4.28, 2.39, 4.80 |
| 8 ms (78e34c8) | at once | 4.90, 3.67, 2.83, 4.18 |
| **8 ms** (f84b81e) | **within 25 ms** | 3.77, 3.11, 2.66 |
| 16 ms | within 25 ms | 3.23, 2.38, 3.05 |

The noise is as large as the differences, because a machine that stalls makes batches by itself. Six of the last eight runs
missed the 1 s mark, with all four settings among them, while our own fuzzing and disk benchmarks ran beside them. One, with a p99 of 10 s, reported 24
breaches, and we did not keep its history. We kept 8 ms, since a payment waits for up to seven entries in a row. **Measure this again on
a quiet machine.** With the whole network held to two cores, the ledgers took 1.50 ms, the run passed, and no leader changed.

A system-wide profile of the replicas put 29% in the core's own goroutine and 12% in `fdatasync`. More than a third of that was writing
inodes, so the files are now lengthened ahead of the records (4185257). **We had not guessed the largest single item:** 18% was the
Go runtime's monitor thread, napping for 20 µs at a time. Starting the nodes with a timer slack of 1 ms took the ledgers from 4.11 to
3.13 ms, and all nodes from 11.1 to 8.3, in one pair of runs; an earlier pair stalled for seconds, and showed nothing. It is not in the product.

## Elections

Worst times from losing the leader to a caller's next reply, simulated, over 200 seeds with three and five replicas:

| Round trip | The leader | Random timeouts (12d63a7) | Standing in turn |
|---|---|---|---|
| 2 ms | dies | 1,219 ms | 37 ms |
| 2 ms | freezes | 1,444 ms | 704 ms |
| 80 ms | dies | 1,948 ms | 518 ms |
| 80 ms | freezes | 1,875 ms | 1,076 ms |

Noticing a dead leader by its link wakes every follower at the same moment, which makes split votes likely. Taking turns fixed
that. A fixed 500 ms for a candidate was another mistake: with syncs of a second, no election ever finished. It now doubles.

## Not done

History is never pruned, and a charter's place is never freed. A stream that resumes far back reads the whole ledger's history from
there, and not only its caller's.

## The timers, and what they gave

**Elections.** Heartbeats come every 200 ms. After 700 ms of silence the first follower in order of name stands, and each of the
others 200 ms later than the last. If the link to the leader ends and cannot be made again, the 700 ms are skipped. A candidate
has 500 ms, doubled for each election that has failed, up to 8 s. A leader
that hears from no majority for 500 ms falls silent, so that one which can send and not receive is replaced; after 1.5 to 3 s it steps down. These times are counted in ticks, which stop while a process does.
A leader whose disk hangs falls silent too. It does so once a majority without it has synced its whole log, and it has then waited a further 500 ms,
or the published `commit_ms` if that is longer, and as long again as they took. Any replica whose sync has lasted 5 s reports that it is not ready.
On a shared machine, a replica that lately had to wait over 2 ms for its CPU adds 100 ms to the 700 and the 500 for each further millisecond, up to 1.5 s.
From about 8 ms that can put the failover from a paused or cut-off leader beyond a published 1.5 s. That is [an open bug](bugs/861-starved-failover.md).

The timers hold between distant replicas. In simulation, with round trips of 80, 200 and 400 ms, no leader was unseated, and a caller had its next commit at most 1.0, 1.6 and 2.5 s after a leader was paused. So a ledger whose replicas are over 200 ms apart must publish a longer failover than 1.5 s.
On real processes on a busy machine, a client saw the next commit 61 to 114 ms after the leader was killed, and 606 to
722 ms after it was paused (nine times each, at 55 payments a second).

## Damage and torn writes

**Damage does not pass for a torn write.** A power cut can tear only what was not synced, so the log and Pebble's manifest each have a *witness* that says how much was: the file `synced`, and
an empty file in `state/` whose name has the manifest's length and checksum. A start checks both before it writes anything. It also checks that the store reaches the start of the log, and that neither is missing.
Whatever fails is corrupt. One case cannot be told from a torn write: damage to the log that comes together with a power cut, and is in the last 100 ms of records, or in any if the cut also tore `synced`. That is an old disk.
