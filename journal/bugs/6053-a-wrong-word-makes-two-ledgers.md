# 6053. A wrong `--old-machines-off`, or a clone of a running majority, makes two ledgers

- State: open
- Class: A
- Takes: copies of a majority's disks that are cut off from the rest, and the operator's word or a shared machine identity
- Found by: a review (K5)
- Tests: `TestAWrongWordThatTheOtherMachinesAreOffMakesNoSecondLedger`

**How it shows.** In the test two replicas of three have moved to a new site, which is then cut off. Their old machines are started with that flag, and each site lets the same account spend two thirds of its balance. The test plays each site as its own cluster.
A clone that keeps its machine's identity needs no flag, as [the threat model](../../docs/threat-model.md#not-defended) says. That case has no test. One ledger stops when a member shows it the other's head, and what it confirmed is lost.

**Cause.** Only the replicas decide which of them serve, and two majorities that cannot reach each other look the same from within.

**What to try.** Have a majority take a lease from outside witnesses before it serves, so that only one can. The witnesses of [bug 2412](2412-a-ledger-that-went-back-serves-on.md) could give it.
