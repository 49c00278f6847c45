# 937. A restarted notary on a line of 600 kbit/s takes minutes to catch up

- State: open
- Class: E
- Takes: an ordinary fault, on a slow line between notaries
- Found by: a tester of the core
- Tests: `TestANotarysSnapshotCrossesASlowLine`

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

**What was tried.** Nothing. [The replicas' fix](935-copy-on-a-slow-line.md) does not carry over as it is: a notary insists on whole pieces in a bounded time, so that a liar cannot hold it with a trickle.
