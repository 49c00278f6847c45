# 5102. A leader that alone gets its followers' acknowledgements late keeps the lead

- State: open
- Class: E
- Family: overload
- Takes: the workloads' `slow_commit`, on one replica alone
- Found by: an independent trial (G10)
- Tests: `TestALeaderThatAloneGetsItsAcknowledgementsLateHandsOver`

**How it shows.** When only a hub's leader has that fault, a fifth of its region's payments are prompt. We did not run that workload again. In the test, the acknowledgements to one leader come 300 ms late, and it still leads after 10 s.

**Cause.** A leader times its own disk, its processor and its line, and this fault delays none of them. What it sees is just what it would if both followers had slow disks, and to hand over would then make things worse.

**What would fix it.** A follower would say in its answer to a `Pulse` how long its syncs take. A commit that takes far longer than that and a round trip is then the leader's fault. We have not tried it, since we know of no real fault that delays one kind of message on a link and not the others.
