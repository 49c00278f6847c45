# 3301. A paid sender's receipt does not verify in one simulated restore

- State: open
- Class: A
- Takes: a restore among other faults, in one simulated seed of 2,000
- Found by: the long tests
- Tests: `TestAReceiptVerifiesInTheRestoreOfSeed1283`

**How it shows.** At d8bfab04, `relay-lab sim --restore --seed 1283 --trace` ends with `a paid sender has a receipt: p2: "bad_certificate"`. It has not been tried on real processes.

The same seed fails at a838be55. The sender's ledger is lost just before an atomic payment's fast verdict. Its wallet restarts, and the ledger is restored from an earlier backup. Within 0.4 s the sender is told `paid`, with that receipt.

**Cause.** It is not traced: the receipt's committee or certificate is missing or wrong. The run stops before its audit of the money, so this counts as the worst that it could be.
