# 5312. The operator's book shows a bank's whole pool as one customer's money

- State: fixed
- Class: B
- Takes: plain use of `relay book balance` with a pooled name
- Found by: an independent trial (G31)
- Tests: `TestTheOperatorsBookGivesNoPooledNameThePoolsMoney`

**How it showed.** Asked about any name with a bank's prefix, even one that the bank never had, the book said that it was active and had all the money of the pool.

**Cause.** The ledger answers a read of a pooled name with the pool's balance. Only the statement checked for a pool.

**The fix.** A balance makes the same check, and its refusal names the pool.

**Cost.** One more read for each balance.

**Why it was missed.** No test asked the book about a pooled name, and the audit lists accounts.
