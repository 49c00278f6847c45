# 1267. A universal offer whose decline got 200 is paid, if an earlier process's claim reaches the ledger between the decline's row and its hand-back

- State: fixed
- Class: B
- Takes: an accept that got no answer, a crash or a pause, a decline, and a ledger that takes the row well before the hand-back
- Found by: the attack on rows
- Tests: `TestAUniversalDeclineThatGot200StandsThoughAnEarlierProcessHadSigned`

**How it showed.** The test has a ledger that holds claims and hand-backs back, and commits rows. The customer's first call was an accept, and it is paid. On real processes the hand-back leaves before the row, and we could not make it lose. It could under a backlog, when it waits its sender's turn.

**Cause.** As for [bug 1261](1261-decline-after-unsaved-accept.md). The ledger refuses no claim for its term.

**The fix.** In either mode, the decline of an offer that an earlier process may have seen is answered only when the offer has ended.

`TestNoAnswerChangesIfTheDiskIsLostOrOldAfterEachCall` needed such a decline answered while hand-backs were held, so its calls have changed. It lets the ledger go on before it declines an older offer.
To keep declines that only a row holds, it declines every third offer as it arrives, with hand-backs held, and then loses the disk.
`TestARepeatedAnswerDoesNotEraseThoseThatWereSavedWithIt` repeated a decline after a crash, which now waits too. It repeats an accept instead, which is saved in the same rows.
