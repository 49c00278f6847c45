# 2412. A ledger that has gone back serves on while all its callers are down, and a repeated order can then pay twice

- State: fixed
- Class: A
- Takes: a majority of a ledger's disks put back with no restore, while every caller that saw the lost changes is down or has forgotten them
- Found by: a review (K12)
- Tests: `TestAKeyPaysOnceThoughItsLedgerGoesBackWhileEveryWitnessIsDown`, `TestALedgerThatHasGoneBackServesNobodyHoweverLateItsRegistrarsAnswer`, `TestAfterAPowerCutAQuorumOfRegistrarsOrEveryCallerOrTheOperatorIsEnough`, `TestARegistrarThatForgesAHeadStopsNothing`, `TestRestartsInTurnNeedNoRegistrar`, `TestNotariesStopALedgerThatHasGoneBackWhileItsCallersAreDown`

**How it showed.** A whole site was put back from snapshots, with its wallet, while the one connector that had seen a payment was down. The ledger had forgotten the key, so an order of 100 paid its receiver 200, in both modes.
The item's other two cases were [bug 2782](2782-heads-that-proved-nothing.md).

**Cause.** Only callers kept heads, and a start waited only 1.5 s for them.

**The fix.** A leader also lodges its heads with up to seven notaries, its [registrars](../registrars.md). After a start of every replica it serves nothing but connectors' claims and reads until a quorum of those have answered, or every caller has, or the operator vouches.

**What failed.** We once made the wait last until the wallet and every connector had spoken. One dead connector then stranded everybody after a power cut, and nearly 70 tests failed. To sync each head before confirming it [robs a connector](../registrars.md#what-no-rule-can-do) when the notaries are down.

**Cost.** A message a second to each registrar. After a power cut of all its replicas, a ledger with a caller down now takes no new payment until a quorum of its registrars are back.

**Why it was missed.** It was not: it was known, and had been taken for a limit of the design.

**What is left** is [7920](7920-a-loss-that-no-registrar-heard-of.md): a loss that no registrar has heard of.
