# 1326. A stall of a second makes a lone replica drop its callers' requests and streams

- State: fixed
- Class: E
- Takes: a stall longer than `message` + 2 × `skew` + 100 ms, as on a starved machine
- Found by: an independent tester of winding up and the lone replica's clock
- Tests: `TestAStallOfASecondDoesNotUnseatALoneLeader`, `TestAStallWithinARoundDoesNotUnseatALoneLeader`

**How it shows.** The replica says that it does not lead, and at once that it does. Its callers must ask and watch again, just when it is short of time. What that costs under load has not been measured.

**Cause.** It doubts its clock at the first input after the stall, and learns only from a tick that its uptime accounts for it. Before it asked notaries, this took a stall of a minute.

**The fix.** The replica reads its machine's uptime before it doubts its clock.
