# 3141. A `low_liquidity` mark that a reload sets gives no warning until its account next changes

- State: fixed
- Class: E
- Takes: a reload that moves a mark past the balance of an idle account
- Found by: an independent trial
- Tests: `TestAMarkThatAReloadSetsWarnsOfLowLiquidity`

**How it shows.** A connector has 1,000,000, and a reload sets its mark to 2,000,000. No `liquidity.low` comes in 20 s, even when a payment is refused as `no_liquidity`.
A mark that is lowered likewise sends no `liquidity.restored`. The warning was missing in 2 runs of 2 on real processes. A payment, a transfer or a takeover then sent it.

**Promise broken.** A webhook warns a connector when a balance is low, and a reload takes the file whole.

**Cause.** `warn` is called only when the ledger tells of changes to the account. `Configure` adopts the marks, and does not compare the balances with them.

**The fix.** `Configure` compares each balance that its ledger has told with the new mark. It has had no independent trial.
