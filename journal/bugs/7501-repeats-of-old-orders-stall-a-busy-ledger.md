# 7501. Repeats of old orders stall a busy ledger, and put its wallet out

- State: fixed
- Class: D
- Takes: a provider that repeats thousands of old orders in no order
- Found by: an independent trial
- Tests: `TestCommandsThatNameOldEscrowsKeepEveryRoundShort`, `TestAFloodOfReadsDoesNotHoldUpTheCheckOfATerm`

**How it showed.** After 17 s at 1,500 payments a second, a provider repeated 30,000 orders in batches. That took 15 to 27 s, the ledger often lost its leader, and the wallet was unready for 3 to 15 s.

**Causes.** Every replica looked up each repeat as it applied it, which is [7500](7500-a-wallets-repeats-rob-a-connector.md). We took that for the whole cause, but with it fixed the wallet was still unready for 5 s.
Most repeats are answered by reads. The check of the wallet's term, on which `/readyz` rests, waited in the wallet for 3 s behind those, though the ledger answered it in 35 ms.

**The fix.** That check now goes in the window of the wallet's rows, which [7503](7503-a-busy-ledger-that-is-restored-never-opens.md) added. In two runs the repeats took 13 and 10 s, the wallet was never unready, and the leader stayed.

**Cost.** None that we measured. The repeats still take over twice as long as the trial saw with no kept log, because the leader reads two whole entries for each. We did not run the trial's variant with slow disks again.
