# 1307. A long gap lets a connector take on more claims than its line has time for

- State: fixed
- Class: A
- Takes: a slow line, receivers who accept together, and a long `downtime`, a fragile ledger, or a pair with a slow ledger
- Found by: a tester of claims on a line
- Tests: `TestALongerGapGivesALineNoMoreClaims`

**How it showed.** By reading, and then in the connector's own harness, where the room grew with each of those. No loss was shown on a real line.

**Promise broken.** A connector takes on no more universal payments than its lines could carry the claims for.

**Cause.** A line was given half of the gap of whichever payment was being judged. But the time for a downtime or an outage may be spent on just that. And the news of all pairs takes one queue, so a pair with a long gap could put more of it than there is time for ahead of one with a short gap.

**The fix.** Each line has half of the shortest gap of its pairs, by the ledgers' published bounds and with at most a second of downtime.
