# 3424. An active wallet or connector whose clock is an hour wrong fails its payments, and its standby does not take over

- State: open
- Class: E
- Takes: one wrong clock
- Found by: an independent trial
- Tests: `TestAStandbyTakesOverFromANodeWhoseClockIsWrong`

**How it shows.** Payments are refused as `too_much_time` or `too_little_time` for as long as the clock is wrong, in either direction. No money is lost, and `RelayClockWrong` opens a ticket after 5 minutes.

**Cause.** The home ledger replaces a node only when it falls silent. A node does not compare its clock with its ledger's, and hand over.

**What to do.** Correct the clock, or stop that node.
