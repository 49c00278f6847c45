# 3302. An order's blame names nobody in one simulated change of members

- State: open
- Class: B
- Takes: a change of members among other faults, in one simulated seed of 2,000
- Found by: the long tests
- Tests: `TestABlameNamesSomebodyInSeed1523`

**How it shows.** At d8bfab04, `relay-lab sim --members --seed 1523 --trace` ends with `only a cheat is blamed: p0 blames`. It has not been tried on real processes.

**Cause.** It is not traced, so it counts as the worst that it could be.
