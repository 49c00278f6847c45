# 4323. A run on four drivers reported two payments as paid before they were signed for

- State: fixed
- Class: B
- Takes: plain use
- Found by: a benchmark
- Tests: `TestADriversSlowClockIsNoBreach`, `TestNoClockExcusesAnyOtherEarlyHop`

**How it shows.** `national`, with four drivers on separate machines, reported `paid_unsigned` for 2 of 1.5 million payments. Both went from L13i to L31i, and only their hops on L13i and L09i were named. The histories were not kept.

**The cause was the audit's.** It compared the time at which the receiver's driver sent its accept with the time at which another driver saw a hop execute, and allowed nothing for their clocks. The test shows that 15 ms then failed an honest history, for just the hops that the slow driver watches.
L13i and L09i have the second driver, and L31i has the fourth. No hop that the receiver's own driver watches was named, though the last is one.

**The evidence.** That run's clocks were not measured, but a later run showed the same thing with them measured. Two of 4.2 million payments had a hop that seemed to execute 7.3 ms before the accept. The receiver's driver was 31.3 ± 1.2 ms ahead of the one that watched the hop, so the accept really came first.
In six audited runs on four drivers, of 30 million payments, no hop was early by one driver's own clock.

**The fix.** The audit allows `skew_ms` only for a hop that another driver than the receiver's watched, and then still warns, with the margin. The last hop, and every run with one driver, are held to the exact time as before.
