# 284. A machine that froze while its replica was starting deposes its successor when it thaws

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 235
- Tests: `TestAReplicaThatFrozeWhileStartingDoesNotDeposeItsSuccessor`, `TestAReplicaThatFrozeWhileStartingLeavesItsSuccessorsIncarnation`, `TestASoleProcessThatIsPausedWhileStartingRejoinsByItself`

**How it showed.** A/0 freezes while it waits for a peer, and is started elsewhere. It thaws, and becomes ready. It was the successor that said "started again elsewhere", and stayed out. Nothing was lost, but if the operator stopped the old machine, the ledger had no replica to spare.

**Cause.** `Group.countStanding` goes beyond any incarnation that it hears of, however long ago the process started.

**The fix.** A starting process that finds that it was paused for a second puts off its survey. It first asks all its peers, without giving its incarnation, which process of its replica they have heard in Raft in the last 15 s.
While one names a process that its own disk cannot account for, it stays out and says so. Once none does, it starts afresh. So it never deposes a successor that is taking part, and a sole process is never kept out for good.

A process that was only *cut off* while it was starting, or frozen for under a second, still takes its place back: that is [bug 313](313-cut-off-starting-twin.md).

**What it costs.** A replica that starts on an old or empty disk, and is paused for a second before a peer has answered, waits until 15 s after its predecessor last spoke. The new fields are those of [bug 286](286-two-frozen.md).

**The tests.** Without the fix the first says "the old machine has taken the place of one that started after it". With it, it passes unchanged. The others cover an old process whose incarnation is the higher, and a sole one. On real processes the old machine stayed out in 4 of 4 runs in which it was frozen for over a second. In three runs in which all was over in 0.15 to 0.35 s it did not, which is bug 313.
