# 243. A ledger of one replica that starts with its clock far ahead refuses every escrow until that date

- State: open
- Class: D
- Takes: a rare fault
- Found by: a developer of the ledger
- Tests: `TestALoneReplicaOutlivesAStartWithItsClockAhead`

**How it shows.** A lone replica starts with its clock a year ahead, and commits a transfer. The clock is put right. Every escrow is then refused as `expired`, and the operator has no way back but a backup. This is what is left of bug 92.

**Cause.** A start believes its clock, and the time in the log never goes back. A replica cannot tell a wrong clock from a long time down, or a long time idle.

**A way to fix it.** Keep the time on disk while the replica runs. After a long gap, wait as after a leap, unless the operator confirms the time with a flag. Every start after a long outage would then need the operator or a wait. This was not tried. To let the log's time go back was ruled out on paper: an answer that an escrow is too late would no longer be final.
