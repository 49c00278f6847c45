# 1008. After a power cut and two lost disks, a ledger does not finish a change of members

- State: open
- Class: D
- Takes: a change of members, a power cut of every replica, one empty disk and one old disk, within seconds
- Found by: the simulator, in 1 of 2,000 seeds
- Tests: none

**How it shows.** At 23135f57, `relay-lab sim --members --seed 1894 --trace` ends with the voters C/0, C/2 and C/3, though C/0, C/1 and C/3 are listed. The ledger serves on two replicas. C/1 still surveys after 25 s, and C/3, which had the old disk, does not serve. The audit named nothing else.

**Cause.** Not traced.
