# 1008. After a power cut and two lost disks, a ledger does not finish a change of members

- State: fixed
- Class: D
- Takes: a change of members, a power cut of every replica, one empty disk and one old disk, within seconds
- Found by: the simulator, in 1 of 2,000 seeds
- Tests: `TestAStartThatOnlyAFollowerHeardOfKeepsNobodyOut`

**How it showed.** At 4ac16274, `relay-lab sim --members --seed 1894` ended with the voters C/0, C/2 and C/3, though C/0, C/1 and C/3 were listed. C/1 and C/3 surveyed for ever, and the ledger served on two replicas.

**Cause.** After the power cut C/0 took an incarnation, which only C/1 heard of. C/0 then lost its disk. Its next survey could do without C/1, which had no vote, and it took a lower number. C/1 held the running process for superseded, and C/3 learnt that from it.

**The fix.** An incarnation is now also at least the time of its start, so a later process has a higher one whomever it has asked. Safety still rests only on its being above all that the survey found. If a clock has gone back, a restart of the replica that is named ends the wait.

We rejected having a skipped replica forget what it knows. It may have answered a successor that is still starting, and be promoted before that one joins.

**Cost.** Each incarnation in a message between replicas takes nine bytes and not five.
