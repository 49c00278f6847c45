# 1267. A universal offer whose decline got 200 is paid, if an earlier process's claim reaches the ledger between the decline's row and its hand-back

- State: open
- Class: B
- Takes: an accept that got no answer, a crash or a pause, a decline, and a ledger that takes the row well before the hand-back
- Found by: the attack on rows
- Tests: `TestAUniversalDeclineThatGot200StandsThoughAnEarlierProcessHadSigned`

**How it shows.** The test has a ledger that holds claims and hand-backs back, and commits rows. The customer's first call was an accept, and it is paid. On real processes the hand-back leaves before the row, and we could not make it lose. It could under a backlog, when it waits its sender's turn.

**Cause.** As for [bug 1261](1261-decline-after-unsaved-accept.md). The ledger refuses no claim for its term.

**Ways to fix it.** Drop the test of the mode from `contestable`. That is one line, but `TestNoAnswerChangesIfTheDiskIsLostOrOldAfterEachCall` needs such a decline answered while hand-backs are held, so that test must be replaced with it.
Or send the hand-back of an inherited offer in the same command as its row.
