# 3301. A paid sender's receipt does not verify in one simulated restore

- State: open
- Class: A
- Takes: a restore among other faults, in one simulated seed of 2,000
- Found by: the long tests
- Tests: `TestAReceiptVerifiesInTheRestoreOfSeed1283`

**How it shows.** At d8bfab04, `relay-lab sim --restore --seed 1283 --trace` ends with `a paid sender has a receipt: p2: "bad_certificate"`. It has not been tried on real processes.

**Cause.** It is not traced, so it counts as the worst that it could be.
