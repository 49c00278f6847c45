# 841. A restored ledger with several replicas tells its wallet of the skip only after the first repeat

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: the developer of the fix of bug 794
- Tests: `TestAWalletIsToldOfASkipBeforeItsStreamIsLiveThoughNoCommandComes`

**How it showed.** Three replicas were restored while their wallet kept running. Two seconds after they were ready, the wallet had heard of no skip.
So the first repeats would have had the lost payments' IDs unasked, which is [bug 791](791-repeat-settled-by-a-lost-verdict.md). In our runs the connector passed them on all the same, and we saw no wrong balance.

**Promises at risk.** P1, P6, P16 and P17.

**Cause.** A replicated ledger makes a skip with its next batch, and an idle one has none. A wallet that was restarted, as the guide says, had heard of the skip by then.

**The fix.** While a skip is to come, the leader does not call its wallet's stream live, and logs a batch even if that is empty. A skip that must wait for a replica of an earlier release holds nothing back.

**What it costs.** After a restore or a setback, the wallet's stream is live one commit later. No format changes.

**What remains.** A wallet that keeps running, and knows of no skip in the last hour, does not wait for its stream. An order that it takes while the ledger is down goes ahead with the original terms. So restart the wallet, as the guide says.

**The test.** It fails without the fix, after a restore and after two disks of three are replaced.
