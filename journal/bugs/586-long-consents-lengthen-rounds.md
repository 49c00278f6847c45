# 586. On a crowded machine, dust with long consents lengthens a wallet's rounds until other customers' offers are never shown

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a tester of the clients
- Tests: `TestARoundTakesOnlyAFewLongConsents`, `TestDustThatIsAcceptedByHandCostsNobodyElseAPayment`

**How it showed.** The test of [bug 208](208-dust-accepted-by-hand.md) failed once on three crowded cores: 13 of a merchant's 80 payments were refunded. With five busy loops beside it on three cores, it failed in 2 runs of 2. Nobody lost money.

**Cause.** A round did 256 chores, whatever their size. For this dust that is 2 MB of consents to hash, encode and send. The limit on bytes did not help, since it filled again during the long round.
In traces a round took up to 120 ms of CPU, and so up to a second. An honest offer needs several rounds. The ledger had applied its escrow within 20 ms, and the wallet saw it up to 1.7 s later, and then thought it too late to ask its customer.

**The fix.** A chore for an offer with long consents counts as up to 11, in its sender's turn and in the round. An answer with such consents never leaves from within the customer's call, where a batch could send 4 MB of them in one step.

**What it costs.** Consents with up to 65 hashes in all count as before. Dust with longer ones is paid more slowly on a crowded machine: 2,870 to 8,021 pieces in a run, against 4,821 and 5,628. No format changes.

**A lead.** Chores are not weighed by their signatures, since honest connectors' are mostly checked once for a whole batch. Short consents with seven different signatures each might lengthen rounds too. Nobody has run that.

**The tests.** The first counts what one round takes, and fails without the fix. The second is unchanged. On three cores:

| Busy loops | Without the fix | With it |
|---|---|---|
| 5 | 21 and 2 of 161 unpaid | None unpaid in 4 runs |
| 7 | 63 of 160 unpaid | None unpaid in 1 run |

In the trace with the fix, 95% of the rounds took under 10 ms of CPU.
