# 5210. The desk refuses a key that has paid

- State: fixed
- Class: B
- Takes: a repeat during a wallet's restart, beside many quotes, after a volume is moved, or after a restore
- Found by: an independent trial (G21)
- Tests: `TestAKeyThatMayHavePaidIsNeverRefused`, `TestALostPayoutIsPutBackWhateverItsPriceIsNow`, `TestLostPayoutsArePutBackThoughOneTakesAnothersMoney`, `TestATransferLeavesWhatPaymentsHaveBeenPromised`

**How it showed.** A repeat of a paid payout was told `no_liquidity` and "send less", or `busy`, or `key_reused`. After a restore it could stay `unavailable` for ever if the price had fallen, and the rival that had carried it stayed unpaid. A repeat of a transfer whose volume was away was told that the ledger "has refused it".

**Cause.** The desk took the wallet's `unavailable` for "the key is free", rebuilt the order from today's quote, and passed on every refusal as its own. A transfer likewise went on after a failed look for its record.

**The fix.** A payout is refused only once the wallet has called its key free, and the ledger shows that nothing was brought for it, so that no earlier order can be on its way. Until then every failure is `unavailable`, with its cause. That includes an ended token and missing settings.
If the ledger was ever restored and the key is unavailable, the desk brings all that the caller allows, and only asks again. It makes no quote and no order.
A transfer whose record cannot be read is `unavailable`, or `too_old` with advice to look in the trades.

A restored ledger gives money to whichever lost payment it suffices for, and [each payout now brings its limit only once](5190-a-provider-has-the-desk-bring-all-its-money.md). So sweeps pause while a key waits, for up to a minute after it was last asked for, and a repeat that finds its key paid meanwhile brings its own money too.
Eight lost payouts with exact limits, repeated largest first on real processes, were all put back in two rounds.

**Cost.** Money that is paid in after a restore may wait that minute. If lost payouts are repeated far apart, one may need a transfer by hand. A payout from a ledger with no treasury settings is `unavailable`, where it was `unsupported`.

**Why it was missed.** The simulator and `lab/check` have no desk. `lab/life` always gave `max_cost`, never changed a price, had ample liquidity, and repeated `busy` and `unsupported`. The audit does not see answers.
