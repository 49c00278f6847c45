# 1700. The simulator's audit of a restore may settle the breaks before a wallet has listed its own

- State: open
- Class: E
- Takes: two restores, and a connector that never comes back
- Found by: `relay-lab sim --horizon --restore`, in one seed of 450
- Tests: none

**How it shows.** The seed fails with "an honest connector is whole", and a ledger that is left with an open break of the kind `undelivered`. The break is right: the connector that owes that payout is gone.

**Cause.** While a connector is absent, `underWay` does not wait for the wallets to check their deliveries. Here one began ten seconds after the waiver, as it should, and that was just after the audit had settled the breaks.

**A way to fix it,** not tried. The audit could wait until the freeze has lapsed, and each wallet has made one pass.
