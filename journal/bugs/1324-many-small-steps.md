# 1324. A lone replica believes any number of small steps of its clock

- State: fixed
- Class: A
- Takes: a clock that is stepped ahead again and again
- Found by: an independent tester of winding up and the lone replica's clock
- Tests: `TestManySmallStepsOfALoneClockCutShortNoEscrow`

**How it shows.** A hundred steps of 150 ms put the clock 15 s ahead. An escrow with 10 s left is refunded, and the claim is refused.

**Cause.** Each reading within the slack became the time that the replica believed, and the next was measured from there.

**The fix.** At each tick it also compares its clock with one earlier reading plus the uptime since. Only the notaries' word moves that reading. A clock that is slewed together with the uptime is still not noticed.
