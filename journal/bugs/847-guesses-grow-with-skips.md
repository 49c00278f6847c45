# 847. In the hour after its ledger has skipped several times, a wallet refuses part of a large burst that the last release paid

- State: fixed
- Class: E
- Takes: an operator's act, several times within an hour
- Found by: the developer of the fix of bug 846
- Tests: `TestANewOrderAsksNothingMoreAfterManyRestores`

**The fix.** The guesses are gone, so a new order asks nothing more after a restore. See [reconciling](../reconciling.md). The rest of this page is from before it.

**How it shows.** This is what remains of [bug 846](846-guesses-overload-the-wallet.md). New atomic orders with deadlines of their own come at once, and some are refused as `busy`. Those lock no money, and can be ordered again under new keys.
Each figure is one run, of real processes on three cores. The test shows the cause, and not the refusals, which depend on the machine.

| Skips in the hour | Orders | Ledgers on the route | Refused by the last release | Before bug 846's fix | Now | The wallet's CPU time: last release, now |
|---|---|---|---|---|---|---|
| 1 | 6,000 | 4 | 0 | 0 | 0 | 2.6 s, 3.1 s |
| 7 | 3,000 | 6 | 0 | 1,225 | 18 | 1.6 s, 7.1 s |
| 7 | 6,000 | 4 | 0 | 2,917 | 1,973 | 2.7 s, 8.0 s |

**Promise broken.** P12. **It is worse than in the last release.**

**Cause.** Each order still hashes up to 8 guesses for each skip, and sends a probe for each. It hashes them all again when the answers have come, since its plan may have changed meanwhile.

**Why it is kept.** Without those guesses a repeat pays its receiver twice, which is bugs [794](794-repeat-after-two-skips.md) and [840](840-repeat-is-prompt.md). This one loses no money, ends with the hour, and spares orders that leave the deadline to the wallet.

**Ways to fix it.** The wallet could keep an order's questions while its plan stands, which would save about half of the hashing. The index that [bug 844](844-repeat-cannot-find-its-payment.md) proposes would need one question for each order. Neither has been built.
