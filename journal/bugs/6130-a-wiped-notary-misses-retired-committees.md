# 6130. A notary that has lost its folder may copy the closings of only some 500 retired committees until it starts again

- State: open
- Class: E
- Family: faults
- Takes: a lost folder after more than 500 committees have retired, and a short delay in its peers' answers
- Found by: a review (K13)
- Tests: `TestAMemberThatLosesItsFolderHearsOfEveryRetiredCommitteeAtOneStart`

**How it shows.** This is what [bug 1823](1823-no-successor-after-256-retirements.md) left. In the test 700 committees have retired, and the last message of each peer's answer is 50 ms late. The member hears of only 500. It copies no closings of the rest until it starts again, so their verdicts have one copy fewer. The test counts the committees, and has no closings.

**Cause.** `tellRetired` sends them all at once, and only when it is asked for charters. `hearRetired` charges each to its sender's limit on calls, whose burst pays for 500, and drops the rest.
The answer ends with `Charters`. If that comes at once it is dropped too, so the member asks again and hears of the rest, and the test passes. If the limit has had 10 ms to refill, it is taken, and the member asks no more.

**What to try.** Have the member ask for them a page at a time, until each peer says that there are no more.
