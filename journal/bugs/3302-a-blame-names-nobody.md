# 3302. An order's blame names nobody in one simulated change of members

- State: open
- Class: B
- Takes: a change of members among other faults, in one simulated seed of 2,000
- Found by: the long tests
- Tests: `TestABlameNamesSomebodyInSeed1523`

**How it shows.** At d8bfab04, `relay-lab sim --members --seed 1523 --trace` ends with `only a cheat is blamed: p0 blames`. It has not been tried on real processes.

The same seed fails at a838be55. One connector disowns a universal payment, and another tampers with it. It is refunded as `stalled`, with no `by`.

**Cause.** It is not traced. `refund.go` has a case that gives `stalled` with no culprit, and either that or the audit is wrong.
