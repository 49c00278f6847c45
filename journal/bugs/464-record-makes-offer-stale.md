# 464. A busy wallet never shows an offer that was held up only by its own record

- State: fixed
- Class: B
- Takes: a hostile member
- Found by: a tester of the clients
- Tests: `TestTheWaitForItsRecordDoesNotMakeAnOfferStale`, `TestDustThatIsAcceptedByHandCostsNobodyElseAPayment`

**How it showed.** Since the fix of [bug 52](052-history-rewritten.md), the test of [bug 208](208-dust-accepted-by-hand.md) failed 1 run in 4 on three crowded cores. Of the payments to a merchant that accepts by hand, 13 were refunded.

**Cause.** A wallet that is short of CPU does not ask about an escrow that it sees a second late, if the answer might miss the deadline. It judges that when it would show the offer, which now follows a trip to the ledger for the record.
We traced a run that also lost 13 payments. The wallet had seen each of them within 0.75 s, had its record after 1 to 2 s, and dropped it with 2 s or more to spare.

**The fix.** The wait for the record does not count as lateness, unless less time than that is left (`outOfTime` in `receive/receive.go`).

**What it costs.** A starved wallet shows some offers that it would have dropped, as it did before it kept records.

**The tests.** The first fails without the fix, and passes with it. The second is unchanged. With the fix it passed on eight cores, and in 4 runs of 5 on three cores that were shared with other tests.
In the fifth those cores also ran the compiler and two whole suites, and even automatic payments were refused because the wallet did not answer. The test still needs the eight cores that it has in CI.
