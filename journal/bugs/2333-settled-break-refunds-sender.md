# 2333. `settle --all` gives a pooled sender its money back, and the payment stays paid

- State: fixed
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: `TestAnAdvanceForAPooledSenderIsTheBanks`

**How it showed.** This is finding F33. A restore lost a payment and the pool's top-up. `settle --all` advanced the money to the pooled sender, whose core credited that, though the payment stood.

**Cause.** It was the pool that lacked the money. The core had debited the customer already, and took the reinstated debit for a repeat.

**The fix.** The ledger marks an advance as one, as for [2332](2332-settled-break-credits-twice.md), and the wallet posts it to the bank's own account, `pool`.

**Cost.** As for 2332.
