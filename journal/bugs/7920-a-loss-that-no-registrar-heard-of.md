# 7920. A ledger serves on from old disks if no notary heard of what they lack, and a repeated order can then pay twice

- State: open
- Class: A
- Takes: a majority of old disks or a wrong `--vouch`, no caller up that saw the lost changes, and notaries that missed them or cannot say
- Found by: a review (K5, K12)
- Tests: `TestALedgerWhoseDisksGoBackByUnderASecondServesNoOldBalance`, `TestARepeatThatPaysWhileEveryWitnessIsDownIsListedOnceOneReturns`, `TestAWitnessThatReturnsLateStopsTheLedger`

**How it shows.** This is what remains of [2412](2412-a-ledger-that-went-back-serves-on.md) and [6052](6052-a-wrong-vouch-loses-transfers.md). The ledger serves old balances until a member that saw the lost changes returns, and then stops. It takes one of these:

- The disks lack only the last second before the ledger stopped, or the last two if its registrars lost power too. The marked test has this case.
- The registrars were out of reach ever since the copy, or have lost their own disks.
- Too few registrars answer at the start, and either the operator vouches or every caller has forgotten.
- The network has no notaries.

**Cause.** A commit does not wait for the [registrars](../registrars.md).

**The attempt.** We made it wait, and [kept the patch](../registrars-sync-each-head.patch). A transfer then took 66 ms for 3.8, with notaries 30 ms away, which we would have borne. But when the notaries were killed, no universal payment was paid, and an honest connector lost one that it had paid out.
The brief has ledgers be independent, and universal mode work without notaries. A ledger that commits while they are unreachable leaves them nothing by which to tell its old disks from a power cut.

## A review

The argument holds for the second and fourth cases, in which the ledger has to commit while no registrar can hear. It does not hold for the other two, so those are not given up.

- **The last second.** The registrars are up and in reach in the marked test. The attempt held every message to every caller, with no end, and that is why a connector lost. **What is left to try:** wait for a quorum's syncs only while a quorum answers, and go on without them after a time that is within the published bound on a commit. That costs the 66 ms, and leaves only the second case.
- **Too few registrars answer, and every caller has forgotten.** A caller that shows no head now counts as one that agrees. **What is left to try:** count only callers that show a head, and otherwise wait for the registrars. That costs only availability after a power cut, and claims would go on.
