# 208. Dust with long consents that is accepted through the API makes a wallet deliver other customers' timely accepts too late

- State: open
- Class: B
- Takes: a hostile member
- Found by: a tester of the fix of bug 71
- Tests: `TestDustThatIsAcceptedByHandCostsNobodyElseAPayment`

**How it shows.** The attack of [bug 71](071-long-consents.md), on an account that is asked. Its holder accepts 20,000 pieces in batches, within its token's limits. Another merchant, which accepts over 3 s early, had 10 of 78, 14 of 79 and 3 of 80 payments refunded in three runs. No money is lost.

**Promise broken.** promises.md 4, and wallet.md: whoever floods is slowed, and nobody else is.

**Cause.** A customer's own answers go straight to the notaries' links, however long they are, and the merchant's wait behind them. Only automatic answers and repeats are paced by their size.

**A way to fix it.** Not tried. Charge a customer's token for the bytes of its answers, or queue them in its own turn.

**A lead, from reading only.** An offer to a bill is answered outside the queue even if its account accepts automatically, so dust to bills may still run up the debt that automatic answers wait for.
