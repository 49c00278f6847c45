# 937. A restarted notary on a line of 600 kbit/s takes minutes to catch up

- State: fixed
- Class: E
- Takes: an ordinary fault, on a slow line between notaries
- Found by: a tester of the core
- Tests: `TestANotarysSnapshotCrossesASlowLine`, `TestANotarysSnapshotCrossesAModem`, `TestANotarysSnapshotOutlivesLostPieces`, `TestALiarCannotHoldANotarysSnapshotWithATrickle`

**How it shows.** One notary of four has a slow line to each of the others. It is stopped by SIGTERM while 15,000 atomic payments are ordered, and comes back to an idle committee.
Until it has caught up the committee has no member to spare. When it says that it is ready, a second notary is stopped and one more payment is made.

| kbit/s | Runs | Ready after | That payment took |
|---|---|---|---|
| 100,000 | 1 | 0.8 s | 0.02 s |
| 1,000 | 1 | 79 s | 9 s |
| 600 | 3 | 162, 180 and 417 s | 23 s, and twice over 60 s |

It did catch up in every run. The last release was not run.

**Promise broken.** A node recovers by being started again (P38), and a committee decides while a quorum is up (P45, which assumes members that are near).

**Cause.** A piece of a snapshot has 1 MB, which takes 14 s on this line, and `chase` in `statesync/restore.go` waits at most 4 s for it. It then asks the next member for the same piece.
A piece is taken only from the member that was asked last, so most are dropped on arrival, and each link fills with repeats. A piece counts only if it happens to come during its sender's turn.
The test shows this alone: a snapshot that one link carries in 42 s is not whole after 84 s. With links ten times as fast it passes.
The slow payment afterwards probably waits behind those repeats. That was not traced.

**The fix.** A piece is now taken from any member that was asked for it, however late, and no member is asked again while its answer may be on its way. An empty question follows a slow piece: links keep order, so if that is answered first the piece was lost.
The wait before the next member is asked grows beyond 4 s only when every member has been as slow, so a liar is overtaken. A restore is given up only when nothing has come for 20 s, which doubles each time. No message changed.

| Simulated links | One link needs | It took |
|---|---|---|
| 600 kbit/s | 42 s | 42 s; before, over 84 s |
| 56 kbit/s | 20 min | 28 min |
| 600 kbit/s, with six of the first seven pieces lost | 112 s | 146 s |
| 4 Mbit/s, with a liar that sends a page at a time, or ever later | 34 s | 34 to 46 s |

[The replicas' fix](935-copy-on-a-slow-line.md), small parts by byte offset, was not copied. Part of a page cannot be checked, so a liar's bytes would pass for progress. The cost is that a link which breaks loses the piece that it was carrying.
These links are separate. Where they share one line, a piece that all the members were asked for crosses it once for each. The runs on real processes were not repeated.
