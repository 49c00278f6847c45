# 2935. After a restore, an ordinary account's grant pays a pooled account beyond its limit

- State: fixed
- Class: B
- Takes: a restore of a ledger whose wallet has a pool
- Found by: an independent trial
- Tests: `TestALostPaymentToAPooledAccountCountsAgainstItsGrant`

**How it showed.** A grant of 1,000 paid 1,000 to a pooled account. A restore lost that, and the bank's core kept it. Once confirmed, the grant paid 1,000 more.

**Cause.** A core cannot list the payments that only it has kept, so grants count as used up. That was applied only where the payer was pooled, though a pooled receiver is enough.

**The fix.** It applies to every limited grant of a wallet that has a pool.

**Cost.** After a restore, such a wallet's ordinary customers too must consent again, or wait for their grant's next period.
