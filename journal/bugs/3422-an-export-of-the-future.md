# 3422. An export from a day that has not begun opens with today's balances

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestNoExportOpensAtATimeThatHasNotCome`

**How it showed.** `relay export kenya --from` tomorrow exited with 0, and gave the present balances as tomorrow's opening ones.

**Cause.** An export waited for its period's end to pass on the ledger. With no end, nothing looked at its start.

**The fix.** Its start must have passed too, by the same proof: a committed entry from beyond it. A statement has no opening balance, so an empty one is true.
