# Faults on real processes, with no switches in the product

**The problem.** Promises about crashes and lies mean little until the real processes meet them. But a production
binary with a flag that makes a notary lie is a liability, and the tests must need no root and run on macOS.

**Where a fault goes in.** None of the rejected options here was built; they were ruled out on paper.

- Firewall rules, FUSE and libfaketime need root or Linux, and Go does not read the clock through libc.
- A proxy on every link doubles the wake-ups, which are most of what a payment costs, and cannot see who is dialling
  through TLS.
- Flags in the cores, as with lnd's `hodl`, put cheating code next to the money rules.
- **Chosen:** every node already takes a `World`. A hidden command passes a worse one, and only the nodes that an event
  might fall on use it. Cheats are wrappers round the real cores, so the simulator can use the same ones. The price is
  that a wrapper cannot reach inside CometBFT, and that handshakes pass through a partition. lab/faults/README.md lists such gaps.

**Losing unsynced writes.** SIGKILL loses nothing: the kernel has the data. Keeping unsynced writes in the process's
memory would lose them, but every read would have to look there too, and names are harder still. So writes go straight
through, and a note says how to take each back until a sync voids it. A hard link beside the note finds the file
whatever it has been renamed to. It bites less often than I expected, because the nodes buffer in memory until they
sync: in a 60 s `chaos` at 1 million an hour, killing 8 leaders lost 0 bytes, and killing one whole ledger lost 811.

**Slow commits.** Slowing the disk or the links would also slow heartbeats and cap throughput. Holding only raft's
acknowledgements of entries does neither. Those held when a link ends are dropped: a link promises that nothing older
follows its end, and a replica that has lost its disk relies on that.

**Killing a connector in mid-payment, every time.** The demo's three hops lock within 11 ms, so a kill on a timer is a
gamble, and a receiver that waits makes it too late: once the last hop is locked, an atomic payment needs no connector.
The demo pauses the middle ledger until the first hop is locked and the connector is dead.

**What it found on its first runs.**

- A wallet that lost any peer within 2 s of starting went back to refusing every call (e8da42f).
- One spoiled endorsement made a notary erase the *next* member's good vote, because a tuple assignment shortened a list
  before indexing it. No verdict was wrong, and the audit passed. The evidence gave it away: 70,104 endorsements spoiled
  for 240 payments, and 724 ms of notary CPU for each one paid. After the fix (3d52d46), 240 and 136 ms. The machine was
  busy with other work both times.

**Ports.** A port is free while its node is down, so asking the system for a free one lets another network, or an
outgoing connection, take it during a restart. Networks lock blocks of 64 below the ephemeral range by listening on the
first port of each. Meridian's 470 processes were ready in 5.1 s, on 32 cores that were busy with other work.

## A test that hung

CI once hung in the notary's tests, and kept only the end of its output. We first blamed the one loop that has no time limit, and ran that test 48 times for nothing. The goroutines' numbers then pointed to
`TestVerdictsOutliveAKillAWipedDiskAndAPowerCut`, and 70 copies at once made it hang again. Pebble's disk in memory takes its read lock twice in three methods, and deadlocks if the power is cut in between.
`lab/memdisk` keeps those apart (38436b3), for all four harnesses. The same hunt showed that a notary could hide a failed disk if it was told to stop just after, 6 times in 1,400 (1332583).
