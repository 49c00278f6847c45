# 3033. A connector with ample money says `over_limit` as it takes over

- State: fixed
- Class: B
- Takes: a universal payment within a few round trips of a connector's start or takeover
- Found by: an independent trial
- Tests: `TestAConnectorThatIsMeasuringItsLinesIsOnlyBusy`

**How it showed.** One order in each of two trials ended so, with 10^9 free. Scripts that aimed at the moment did not hit it, and the test holds back the first echoes.

**Cause.** Until a line is measured it counts as 56 kbit/s, which carries no claim within a gap of 2 s. The connector refused as it does when a line is full.

**The fix.** Until both lines have been measured it says `busy`, and the sender asks again. It takes on no more than before.
