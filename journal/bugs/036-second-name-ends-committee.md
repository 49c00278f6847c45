# 36. One notary stops its committee's atomic payments by having a second name admitted under its identity

- State: open
- Class: D
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestANotarysSecondNameStopsNoAtomicPayment`

**Seen at ccfae1d** (real processes): "no atomic payment was made in 15 s, with every node up. The last was refunded: stalled: C"; 2 of 2 runs, 33 s. The control passes.

**How it shows.** N3, one of four notaries, has an honest keeper admit a client named "Audit", signed with N3's identity. The entry spreads by itself. A ledger that has yet to adopt the committee's charter now refuses it, and the connector is blamed. By the code, every ledger refuses the next renewal, so all stop within two hours; that was not run.

**Promise broken.** threat-model.md: up to f notaries cannot "Contradict, forge or prevent" a verdict, and may block only a founding.

**Cause.** Nothing keeps an identity to one name. `Directory.addMember` (`config/directory.go`) gives `Identified` the first name in order, here a client. `verifyCharter` (`ledger/commands.go`) refuses a committee with any member that is not a notary.

**A way to fix it.** Have `Identified` prefer a notary. Tried in a rough trial: the test and the package's pass. Also have `relay directory add` refuse a known identity. Nodes must not simply keep the first name heard, or they would disagree. `verifyCharter` also refuses a committee with one expelled member; a quorum of notaries should do.
