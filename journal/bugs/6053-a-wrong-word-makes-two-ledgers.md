# 6053. A wrong `--old-machines-off`, or a clone of a running majority, makes two ledgers

- State: open
- Class: A
- Takes: copies of a majority's disks that are cut off from the rest, and the operator's word or a shared machine identity
- Found by: a review (K5)
- Tests: `TestAWrongWordThatTheOtherMachinesAreOffMakesNoSecondLedger`, `TestOldMachinesThatAreWronglyVouchedForAreStoppedByTheRegistrars`

**How it shows.** In the marked test two replicas of three have moved to a new site, which is then cut off from the old one and from the notaries. Their old machines are started with that flag, and each site lets the same account spend two thirds of its balance.
A clone that keeps its machine's identity needs no flag, as [the threat model](../../docs/threat-model.md#not-defended) says. That case has no test.

**Cause.** Two majorities that cannot reach each other look the same from within.

**What has been mended.** If the running ledger has lodged with its [registrars](../registrars.md) anything that the copies lack, the second ledger stops before it serves, as the unmarked test shows. If the copies lack nothing, the second takes the registrars over. By our reading the first then stops when it next lodges a head, and loses what it confirmed until then.

**Why the rest stays.** To the old site, a new site that is cut off looks just like one that is off, and it must serve in the second case. So the new site would have to stop whenever it cannot reach the registrars, by a lease or with each commit.
We built the latter, and [an honest connector lost a universal payment](../registrars.md#what-no-rule-can-do) when the notaries were killed. A lease stops the ledger in the same run. The brief has universal mode work without notaries.

## A review

The argument holds for copies that lack nothing which the registrars have, and so for a clone, and for a new site that is started while the old one runs out of their reach. Only a lease could stop the running side, and that breaks the brief. Refusing the flag would not help, since a restore on the same wrong word also makes a second ledger.

It does not hold for old machines that start after a move. A move is a rare act of the operator's, and can wait where a commit cannot. **What is left to try:** have a quorum of registrars note each replica's new place before it votes there, and let no start with `--old-machines-off` go on without a quorum's word that its place is the latest. No commit would wait for that.
