# 382. A connector does not log all its losses

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestEveryLossOfADowntimeIsReported`, `TestALossThatFollowsAStartIsReportedOnce`, `TestAClaimThatIsDroppedIsReportedAsALoss`, `TestAnExpiredEscrowWhoseSlotIsAnotherPaymentsIsNoLoss`

**How it showed.** A connector was down while 1,200 universal payments executed and expired. When it came back it logged and counted 1,000 of them.

**Cause.** It looked through only its last 1,000 escrows. It also missed an escrow that expired after that reading and before its turn in the stream, and one whose claim was dropped when a pair was closed for a false signature.

**The fix.** It reads on until it has passed the last sign that an earlier run traded on that ledger. It also looks into an escrow that the stream shows expired, if that is from before its start or claims have been dropped. Each escrow is reported once in a run, and only if its onward slot has the same terms.
Anyone can let escrows expire, so at most 16,384 onward slots are being read for one ledger. The history waits for room. The stream cannot, and goes unchecked beyond that. [Bug 384](384-loss-left-by-an-earlier-run.md) is what else remains.

**What it costs.** A start after a long downtime reads more history, 50 escrows at a time, and `drained` waits for that.

**The tests.** All four failed without the fix, and pass with it. The case above was rerun once on real processes, and all 1,200 were logged.
