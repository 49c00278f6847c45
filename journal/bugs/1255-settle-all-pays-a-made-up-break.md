# 1255. The guide's `settle --all` pays a break that a connector has made up

- State: fixed
- Class: A
- Takes: a restore, a hostile member, and an operator who does not check
- Found by: the attack on eras
- Tests: `TestSettleAllPaysNoBreakThatAConnectorHasMadeUp`, `TestSettlingEveryBreakPaysNoneThatIsMadeUp`, `TestNoBreakOfAConnectorsIsVouched`

**How it showed.** A connector lists an `unpaid` break of 5,000 for a payment that never was. The operator runs the guide's three commands, and the suspense account pays it.
`--all` reads the list afresh, so it also pays a break that was listed after the operator looked. Any member can likewise have an honest connector list a `blocked` one, by a letter that asks for a fortune.

**Cause.** Nothing but another ledger can show that a payout was made, and that ledger is not asked. The guide says so, below the commands.

**The fix.** `--all` settles only the breaks that the ledger's own wallet has reported, and says how many it has passed over. A connector's must be named, and an ID fixes the payee and the amount.
An operator who names a break without checking it can still be cheated. The test in the simulator used to settle every break, and now chooses by the command's own rule.

To probe each break's `payout` on the other ledger would not do. That amount is in another asset, so a true payout of 1 would vouch for a break of 5,000, and a `blocked` break names no payout.
