# 2593. A closed account that the ledger began with still matches its last holder's name

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAClosedAccountIsNoAccount`

**How it showed.** This is the first half of finding F35. A numbered account was closed, and still passed a check of its name and a payroll's check.

**Cause.** The wallet took every numbered account for open, without asking its ledger.

**The fix.** Before it answers about one it asks, as it does for any other, and remembers the answer until a closing or a restore. An invitation is still answered from memory, since the ledger itself refuses the escrow.

**Cost.** One read for the first question about a numbered account.
