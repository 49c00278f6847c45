# 1255. The guide's `settle --all` pays a break that a connector has made up

- State: open
- Class: A
- Takes: a restore, a hostile member, and an operator who does not check
- Found by: the attack on eras
- Tests: `TestSettlingEveryBreakPaysNoneThatIsMadeUp`

**How it shows.** A connector lists an `unpaid` break of 5,000 for a payment that never was. The operator runs the guide's three commands, and the suspense account pays it.
`--all` reads the list afresh, so it also pays a break that was listed after the operator looked. Any member can likewise have an honest connector list a `blocked` one, by a letter that asks for a fortune.

**Cause.** Nothing but another ledger can show that a payout was made, and that ledger is not asked. The guide says so, below the commands.

**Ways round it.** Name the breaks, after checking each with the other ledger's operator. Issue no more to the suspense account than those need.

**A way to fix it,** not built. Have `settle --all` probe each break's `payout` on the other ledger, pass over any that has not executed, and take the total that the operator expects. A connector that pays its own accomplice there could still claim it, at the cost of that payout.
