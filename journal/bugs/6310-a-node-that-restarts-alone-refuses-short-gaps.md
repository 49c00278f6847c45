# 6310. A connector that restarts alone refuses universal payments that were planned before

- State: open
- Class: E
- Family: faults
- Takes: `standby_claims`, and a restart while the other node is away
- Found by: a review (K31)
- Tests: `TestANodeThatRestartsAloneKeepsItsShortGap`

**How it shows.** A connector lists the short gap, and restarts before its partner has spoken to it again. It then needs a gap that is longer by its `downtime`, so it refuses what wallets have planned by its earlier listing. No money is at risk. The test shows the two gaps, and makes no payment.

**Cause.** The fix of [2407](2407-a-standby-gap-is-too-short.md) uses the short gap only on ledgers that the partner has said that it watches. That knowledge passes through a takeover, but is not saved.
`TestAWaitingNodeClaimsAtOnceOnAPairThatItsFileLacks` and the simulator's test of wrong clocks let the nodes meet first, so they do not show it.

**The fix to try.** Save those ledgers, in a form that an old disk cannot bring back. Or always list the long gap, which makes every universal payment lock its money for longer.
