# 1533. An export of a day that has not ended passes for the whole day

- State: fixed
- Class: B
- Takes: closing the day by its date at local midnight, east of Greenwich
- Found by: a tester
- Tests: `TestADayThatHasNotEndedIsNotClosed`

**Cause.** A date is in UTC, and an end in the future was taken for the present. The hours that were left were in neither that day's export nor the next one's.

**The fix.** An end that is still to come on the wallet's clock is refused. Only cursors are exact to the last entry.
