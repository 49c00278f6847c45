# 2768. After a restore, the repeat of a forgotten order ends as `key_reused`

- State: fixed
- Class: B
- Takes: a restore that loses a refunded attempt, and a repeat near the order's deadline
- Found by: an independent trial
- Tests: `TestARepeatOfAForgottenOrderIsNotToldThatItsKeyIsAnothers`

**How it showed.** An order was refunded, and told that its key had been used for a different order. It was seen once. The simulator has no check of reasons, but with one added for the search, 3 of the 300 seeds of `--restore` from 7001 had it.

**Cause.** The repeat took the lost attempt's slot, so its connector's slot on the next ledger had that attempt's refund. The wallet passed on that ledger's refusal as if it were about the customer's key. We had guessed that [2598](2598-a-paused-wallet-pays-a-refused-order.md) had removed it.

**The fix.** With time left the wallet makes another attempt, as before. Without, the order ends as `withdrawn`.

**Cost.** None.
