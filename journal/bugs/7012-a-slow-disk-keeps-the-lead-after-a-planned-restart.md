# 7012. After a planned restart, a new leader with a slow disk keeps the lead for a minute

- State: fixed
- Class: E
- Takes: a planned restart, and then an ordinary fault
- Found by: an independent trial (V2)
- Tests: `TestALeaderWithASlowDiskHandsOverSoonAfterAPlannedRestart`

**How it showed.** The leader was stopped as the guide says. Each sync of its heir's then took 0.9 s, and that still led after 12 s, with orders taking 1.8 s. It now hands over after 1.8 s.

**Cause.** A replica that is handed the lead keeps it for a minute whatever its disk does, since all disks may be slow by turns. It was not told why it had been handed the lead, so a restart or a change of replicas counted too.

**The fix.** The message that tells an heir to stand says whether the leader was slow, and only then does the heir keep the lead.
We turned down counting only a slow disk. On a starved machine the line, the processor and the disk are slow together, and the lead would move more than once a minute.

**Cost.** That message gives a meaning to its field `Reject`, which it did not use. Its form is the same.
