# 206. A ledger of one replica stays down for a sixtieth of a pause that its machine did not count

- State: open
- Class: D
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestALoneReplicaServesAtOnceAfterAPauseThatItsMachineMissed`

**How it shows.** A virtual machine is suspended from outside, and its clock is then set. A lone replica on it waits a second for each minute of the leap, and its escrows stay held. `/readyz` says why, and a restart ends the wait.
`lab/check/ordeal.py --seed 11003 --rate 20 --seconds 70 --only closure damaged relapse empty old kill` shows it on real processes. No money is lost.

**Cause.** To such a replica the pause is exactly like the wrong clock of [bug 92](092-lone-clock-step.md), whose fix brought this. We kept that fix, because the older bug had no way back.

**A way to fix it.** Not tried. The replica could take its callers' clocks as witnesses, if enough of them agree.
