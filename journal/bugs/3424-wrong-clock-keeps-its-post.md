# 3424. An active wallet or connector whose clock is an hour wrong fails its payments, and its standby does not take over

- State: fixed
- Class: E
- Takes: one wrong clock
- Found by: an independent trial
- Tests: `TestAStandbyTakesOverFromANodeWhoseClockIsWrong`, `TestANodeThatAilsIsReplacedOnlyByOneThatDoesNot`

**How it shows.** Payments are refused as `too_much_time` or `too_little_time` for as long as the clock is wrong, in either direction. No money is lost, and `RelayClockWrong` opens a ticket after 5 minutes.

**Cause.** The home ledger replaced a node only when it fell silent.

**The fix.** Every answer to the leader's echoes has the node's clock. If that stays over 2 s from the time in the log, and the waiting node's does not, [the leader has that one take over](../laggards.md). The test's four cases took 1.5 to 2.8 s, with their start.
