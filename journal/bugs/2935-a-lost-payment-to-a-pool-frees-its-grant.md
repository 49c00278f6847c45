# 2935. After a restore, a grant pays a pooled account more than its limit

- State: open
- Class: B
- Takes: a restore that loses an Open Payments payment from an ordinary account to a pooled one on its ledger
- Found by: an independent trial
- Tests: `TestALostPaymentToAPooledAccountCountsAgainstItsGrant`

**How it shows.** A grant of 1,000 pays 1,000. After the restore that payment reads as 410 `already_paid`, but the grant shows nothing spent, and pays 1,000 more. The receiver has 2,000.
The first debit is [lost for good](2410-a-lost-payment-stays-posted.md), so the bank bears it, or charges the holder twice what it allowed.

**Cause.** A core keeps a payment of which either end is pooled. A grant counts as used up only if its own account is, and a read that finds the payment in the core charges no grant.
