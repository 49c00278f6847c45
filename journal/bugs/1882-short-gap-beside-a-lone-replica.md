# 1882. With `standby_claims`, a connector loses a payment within the bounds of ledgers that have one replica

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of standbys
- Tests: `TestAStandbyClaimsWhenLoneReplicasFailAtTheWorstMoments`

**How it showed.** The receiver claimed at its last instant, with the active connector and the sender's wallet dead. Each ledger was then killed at the worst moment, and led again within its 1.5 s. The standby's claim was late in 37 of 100 seeds.

**Cause.** The gap allows five messages for a new leader to make a link and say that it leads. But the short gap rests on a standby, which no leader can dial. That may have just been refused, and then pauses for up to 0.5 s before its link and its greeting.
That is up to 0.7 s more for each ledger. With several replicas it has its links already, or makes them during the election.

**The fix.** Beside a ledger of one replica, `standby_claims` gives the gap of a connector with 1 s of downtime. None of the 100 seeds then loses. `LONE` in `lab/models/gap.pml` fails with the short gap, and holds with that one.
The directory's replicas are counted, and not the voters, so a ledger that lists several and has one voter still gets the short gap.
