# 841. A restored ledger with several replicas tells its wallet of the skip only after the first repeat

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: the developer of the fix of bug 794, and a tester of the core
- Tests: `TestAClientHearsOfAnEraBeforeAnythingInIt`

**How it showed.** Three replicas were restored while their wallet kept running. Two seconds after they were ready, the wallet had heard of no skip.
So the first repeats would have had the lost payments' IDs unasked, which is [bug 791](791-repeat-settled-by-a-lost-verdict.md). In the developer's runs the connector passed them on all the same.

A tester of the core independently showed the harm, on real processes. Three replicas were restored while the wallet kept running, and repeats were told `paid` though the receiver got nothing.

| Build | Told `paid`, and not received |
|---|---|
| The last release, bd3c8e13 | 27 of 40 |
| With the fix | 0 of 40, in each of 5 runs |
| A wallet with the fix, and replicas of bd3c8e13 | 17 of 40 |

**Promises broken.** P1, P6, P16 and P17.

**Cause.** A replicated ledger makes a skip with its next batch, and an idle one has none. A wallet that was restarted, as the guide says, had heard of the skip by then.

**The fix.** While a skip is to come, the leader does not call its wallet's stream live, and logs a batch even if that is empty. A skip that must wait for a replica of an earlier release holds nothing back.

**What it costs.** After a restore or a setback, the wallet's stream is live one commit later. No format changes.

**What remains.** The fix is in the replicas, so a new wallet alone is not enough, as the last row shows.
A wallet that keeps running, and knows of no skip in the last hour, does not wait for its stream. An order that it takes while the ledger is down goes ahead with the original terms. So restart the wallet, as the guide says.

**The test.** It fails without the fix, after a restore and after two disks of three are replaced.

**Since then** skips have been replaced by [eras](../eras.md), and a replica of an earlier release can no longer link. The tests above are those of the replacement.
