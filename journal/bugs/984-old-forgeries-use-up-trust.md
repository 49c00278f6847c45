# 984. Short forgeries that a thief left at the notaries still slow a wallet's payments after its key is revoked

- State: fixed
- Class: E
- Takes: a stolen key
- Found by: a tester of the fix of bug 974
- Tests: `TestAThiefsOldAnswersLeaveAWalletSomeTrust`

**How it showed.** As [bug 974](974-debt-outlasts-the-thief.md), but the thief leaves 34,000 refusals, each with one false signature. At 200 payments a second, those to the wallet's customers then took a median of 0.17 to 0.22 s, and up to 0.49 s, in two runs.
The longer run ended after 45 s with no recovery. With no forgeries the median was 33 ms. Before the fix of bug 960 it was 0.15 to 0.22 s too. Every payment was paid.

**Promise broken.** A wallet that was broken into is soon itself again, says the fix of bug 960. The numbered promises assume that keys stay secret.

**Cause.** A stale answer was still paid for from the 200 payments a second that are taken on trust. A forgery of one check adds too little to the second debt to hold it back.
So the thief's answers used up that trust, for some 160 s by that rate, and a new answer waited for its ledger's word.

**The fix.** Stale answers leave a quarter of the burst that is taken on trust, as they already left some of the ledger's word. New answers spend that first, and it refills before any stale answer is served. The rate of 200 a second in all is unchanged, so a forger gains nothing.
The test shows it on a simulated clock. The case above was not run again on real processes.

**Cost.** By that rate, a genuine answer that is stale waits up to 1.3 s longer for trust that has been used up.
