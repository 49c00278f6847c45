# 28. A notary on a disk that is over two hours old says that it is ready before it has caught up

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestANotaryOnYesterdaysDiskIsNotReadyBeforeItHasCaughtUp`, `TestACommitteeThatCanHaveNoQuorumIsNotWaitedFor`

**Seen at ccfae1d** (unit test): "for 10s of 10s it said that it was ready, with the seat {... CaughtUp:false ...}" for disks 3 h and 24 h old; 1 of 1 run (deterministic), 0.3 s; a disk 1 h old passes.

**How it showed.** A member comes back from a backup while its committee runs on. `/readyz`, `relay_ready` and `relay admin wait` say ready although it has fetched nothing. Operators who go one at a time then take down the next member, and the committee has more than f faults. The test shows only the false word, and no harm after it.

**Promise broken.** operations.md: `/readyz` is 503 "until it has caught up with ... its committees". guides/notary.md: it "counts as one of their f faults until it is ready".

**Cause.** `Notary.Unready` (`notary/status.go`) skips a seat whose charter has run out, taking the committee for retired. But that charter is the one on its own disk, and charters reach only two hours ahead. By the code, any member that was down that long looks the same.

**The fix.** A lapsed charter no longer excuses a seat by itself. More than f of the members must also have left the directory, or have answered
the roll call of [bug 27](027-wiped-notary-ready-at-once.md) without that seat (`seat.abandoned`). So a retired committee is waited for too, since it still answers for its past.

**What it costs.** If more than f members of a retired committee are down and still listed, a member that restarts is unready until they return or are removed.

**The tests.** The first failed as above, and passes. The second shows that a committee with no hope of a quorum is not waited for.
