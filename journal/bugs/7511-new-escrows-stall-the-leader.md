# 7511. A wallet's new escrows stall each leader in turn, and an honest connector loses money

- State: fixed
- Class: A
- Takes: a dishonest wallet, on a ledger whose disks read slowly
- Found by: an independent trial
- Tests: `TestShowingAWalletNewEscrowsReadsNoneOfItsOldRecords`, `TestAWalletIsToldWhichPaymentsItHasRecorded`

**How it showed.** A wallet recorded 30,000 payment IDs, and later sent small escrows with those terms. With reads at 125 MB/s, two replicas were silent for 25 s, and an honest connector lost between 3 and 15 of 20 payments in each of three runs.

**Cause.** A leader tells its wallet whether a new escrow's payment has a record already. It read the record to find out, which loads a block and a whole entry, as it applied the command and at no charge. [7500](7500-a-wallets-repeats-rob-a-connector.md) named this path, and left it untried.

**The fix.** The leader asks only the index. That never misses a record. If two keys of the index collide, it names a payment that has none, and the wallet then only shows that offer without a ticket.
With the fix, one run of the same trial had no election and no loss.

**Not chosen.** To charge the reading, as for a repeat, would keep a read whose contents nobody uses.

**Cost.** We know of none.

**Why it was missed.** The simulator's cores take no time, and `lab/life`, `lab/check` and the audit have no dishonest wallet on a large history. The test of 7500 had no stream. The new test counts the bytes that a round loads: 94 MB without the fix, and under 1 MB with it.
