# Faults as harsh as the real ones

**Problem.** Three of our faults were gentler than what they stood for. A power cut lost all that was unsynced, and so never
tore a write. A partition held bytes above TLS, and delivered them the moment that it ended. A cheating notary voted honestly.
The audit also did not check that a timely signature is paid, or that expiries fall.

**Decision.** Tear writes by a seed, have the kernel drop a partition's packets, and rewrite a cheat's consensus packets on
its links. The audit checks those two things, as its [rules 6 and 7](../lab/audit/README.md#the-checks). Two of the three faults broke the system at once.

| Fault | What it found | Before the fix | After |
|---|---|---|---|
| Torn writes | Pebble lost its manifest, or the marker that names it. | 11 of 200 seeds | 0 of 200 |
| Dropped packets | A link stayed silent long after its partition. | 12.5 s after a partition of 14 s | 2.3 s |
| Dropped packets, with rule 6 | Receivers that signed just after a partition were not paid. | 33 payments | 0 |
| Cheating in consensus and as collector | Nothing. | | |

## Torn writes

We expected trouble in our own raft log, which writes over old bytes. Its chained checksums survived every seed. The trouble was
in names. At each start Pebble creates a manifest, creates a marker file that names it, and removes the old marker, all under one
sync of the folder. `TestStoresSurviveTornWrites` cuts the power twelve times for each seed, before any write or sync.

| What the disk kept | What the node saw | Seeds |
|---|---|---|
| The new marker, and not the manifest | A corrupt store. A replica or a notary would discard it, and a lone replica would not start. | 8 |
| No marker, by our reading | A new store, with confirmed values missing and no error. | 3 |

A journalling file system such as ext4 keeps those changes in order, so this may never have happened to anyone. POSIX does not
promise it, and the cure is small: `files.ForPebble` syncs the folder before each change to a marker. Markers change at a start,
and when a manifest grows large. Pebble's own crash tests never keep an unsynced removal.

A kill seldom finds a quick disk between a write and its sync, so a node's syncs now stall for its last 30 ms. One power cut of
all 470 processes then tore 289 files, and no disk was discarded. We do not damage synced bytes that share a torn sector. A disk
that does so has not kept what it synced, which promise 3 assumes.

In the simulator a notary keeps a prefix of its unsynced writes. A replica's disk is not torn there: it writes and syncs in one job.

## Partitions

We could have imitated TCP's timeouts above TLS, but then we would have tested our imitation, and it would not have known about
backoff. A socket filter needs no privilege and leaves the rest to the real TCP. The price is that a partition needs Linux, and
that its peers must run as `relay lab` too.

TCP doubles its wait with each retransmission, and keep-alives do not run while data is outstanding. We measured three designs on
`corridor` at 200,000 an hour, once each, on 8 cores shared with other runs. Times are from the end of the partition until one
wallet's next payment is paid, and so include elections and wallets' own penalties.

| Cut off | TCP left alone (75328cf) | `TCP_USER_TIMEOUT` of 3 s (e5472d3) | **Watch retransmissions** |
|---|---|---|---|
| The middle ledger, for 7 s | 3.1 s | 2.5 s | 2.2 s |
| Every connector, for 14 s | 12.5 s | 1.0 s | 2.3 s |
| Two of four notaries, for 7 s | 6.7 s | 0.9 s | 0.5 s |
| The wallet, for 7 s | 0.1 s | 0.6 s | 0.2 s |
| Paid, of 5,556 | 3,511 | 4,824 | 4,761 |
| Rule 6 broken, after six partitions of the receivers' wallet of 0.7 to 5.5 s | not run | 33 | **0** |

The kernel's timeout is one line, and was enough for every earlier workload. But rule 6 gives a signature 500 ms from the moment
that its wallet is no longer cut off, and a link could wait 1.6 s for its next retransmission. A timeout of 1 s would do, except that the
kernel also applies it to a peer that is only slow to read, which is how we slow a flood. So a mesh asks the kernel five times a second
about the sockets that it has written to, and ends one whose second retransmission has gone unanswered. Three smaller changes
came with that, and were not measured apart: a dial makes a new attempt every 250 ms, a wallet repeats a late signature sooner, and
the driver dials a wallet again after 250 ms. There is little margin, and none for a customer's own connection, which is not ours.

## Cheats

Consensus packets go round the core, so a wrapper of the core cannot see them. A switch in `comet` would have been the short way,
and would have put cheating into the product. `cheats.Consensus` instead decodes what the node writes to each member, and signs
its changes with the node's key. It repeats two small formats of `comet`, and panics if they change. A malformed forgery would be
no more than silence, so a test has honest members decide on a block that the cheat swapped in, with the cheat's votes needed.

## Rules 6 and 7

Two readings keep rule 6 from excusing too much. A receiver signs when its action falls due, and not when the driver got the
signature to its wallet; otherwise a slow wallet would excuse itself. And a wallet is cut off only when no route is left to its
customers, its ledger or f+1 notaries. Every node is a peer of a partition that names none, so a looser reading would excuse everything.

The earlier workloads seldom sign near the limit while something is wrong, so `lab/scripts/faults.py brink` does little else.

## Runs

All are of seed 131 and 100 s, at 400,000 an hour on 470 processes and 8 cores, unless the table says otherwise. None breached a
rule. Several shared the machine with the small networks above.

| Workload | The new audit, and the old faults | The new faults, with the 3 s timeout | The new faults, as they are now |
|---|---|---|---|
| `chaos`, `tangle`, `race`, `treachery` | passed | passed | passed |
| `cuts` | passed | passed | not run |
| `slow-ledger`; `universal`, for 30 s | passed | not run | not run |
| `amnesia` | passed | **missed a mark** | not run |
| `amnesia`, at its full 300 s | not run | not run | passed |
| `brink`, on `corridor` at 200,000 an hour | not run | passed, with other partitions | passed |
| `tangle`, on that `corridor` | not run | **missed both marks** | not run |

Shortened to 100 s, `amnesia` wants 99.5% paid from 5 s after the power returns, and got 99.1%. Starting 470 processes on that
busy machine took 10 s, and every failure came before the last had started. `tangle` ends by parting two notaries from two
others, which leaves `corridor`'s four with no quorum for 10 s, so its marks need a larger network.

Watching retransmissions cost nothing that we could measure. `meridian` at 2 million an hour, for 20 s and by turns, took 10.47 and
10.93 ms of CPU for each payment without it, and 10.86 and 10.91 with it. The first run without it missed its marks, and we did not find out why.
