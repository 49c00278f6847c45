# 36. One notary stops its committee's atomic payments by having a second name admitted under its identity

- State: fixed
- Class: D
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestANotarysSecondNameStopsNoAtomicPayment`, `TestANotaryWithASecondNameIsStillANotary`, `TestOneExpelledMemberDoesNotEndACommittee`

**Seen at ccfae1d** (real processes): "no atomic payment was made in 15 s, with every node up. The last was refunded: stalled: C"; 2 of 2 runs, 33 s. The control passes.

**How it showed.** N3, one of four notaries, has an honest keeper admit a client named "Audit", signed with N3's identity. The entry spreads by itself. A ledger that has yet to adopt the committee's charter now refuses it, and the connector is blamed. By the code, every ledger refuses the next renewal, so all stop within two hours; that was not run.

**Promise broken.** threat-model.md: up to f notaries cannot "Contradict, forge or prevent" a verdict, and may block only a founding.

**Cause.** Nothing kept an identity to one name. `Directory.Identified` gave the first name in order, here a client's. A ledger's `verifyCharter` refused a committee with any member that was not a notary in its directory. A notary that had itself expelled would have had the same effect.

**The fix.** `Identified` prefers a notary, which every node decides alike from the same entries. A ledger adopts a charter if at most f of its members are not listed as notaries, since the others are a quorum. `relay directory add` refuses a new name for an identity that it knows.

**What it costs.** A ledger may adopt a committee with up to f members that it cannot ask. They count among that committee's faults. No format changes.

**The tests.** Without the fix no atomic payment was made in 15 s. With it the test passes, but there the honest keeper now refuses the second name. So two unit tests cover a keeper that admits it anyway, and a committee with a member that is not listed.
