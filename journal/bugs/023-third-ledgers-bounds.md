# 23. A third ledger that publishes long bounds makes a restarted connector or standby late with other claims

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAThirdLedgersBoundsDelayNoClaimAfterAStart`

**Seen at ccfae1d** (unit test): "it heard at once that it had paid 30000 on B, and had not claimed when its 30301 on A expired"; 3 of 3 cases, 25 s; controls claim in 110 µs. On real processes the claim took 0.2 to 5.0 s (control: 2 ms), but was just in time in 10 of 10 runs on a quick machine.

**How it shows.** X, with which the connector has one pair, publishes bounds of a day. The connector has paid out a million times on B, and restarts. A sender that has dropped its letter key then claims on B. The claim on A waits behind all that history.

**Promise broken.** promises.md 2; threat-model.md: a ledger cannot "cost a connector a payment between two others".

**Cause.** `lookBack` (claims.go) is twice the longest gap of *any* pair, and is used on every ledger. `venue.executed` queues what is read by earliest expiry, so dead executions go before the live one, which is dropped if 655,360 wait. A standby's claims all go this way.

**A way to fix it.** Put executions that are too old to be pressing in a second, bounded queue, newest first, served only when the first is empty. Their claims must not be pressing. Tried: passes, and real processes claimed in 21 ms. A look-back for each ledger is not enough (tried): a pair from X to B defeats it. Also see that reading history does not hold up the poll for new executions.
