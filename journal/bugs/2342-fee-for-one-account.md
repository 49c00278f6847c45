# 2342. `relay fees set kenya:3 --fixed 0` ends every customer's fee

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestACommandForAWholeLedgerTakesNoAccount`

**How it showed.** This is finding F42. `relay fees set kenya:3 --fixed 0`, meant for one customer, ended everybody's fee. `relay export kenya:3` printed every account.

**Cause.** The provider's commands share a function that finds the wallet from a ledger or an account, and nothing else looked at the argument.

**The fix.** Each command for a whole ledger refuses an account. So does `relay tokens revoke ACCOUNT NAME`, which ignored it too.

**Cost.** None.
