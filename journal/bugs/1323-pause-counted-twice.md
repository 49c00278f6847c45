# 1323. A lone replica counts a pause twice, and then believes a leap of that length

- State: fixed
- Class: A
- Takes: a machine that sleeps, and later a clock that leaps
- Found by: an independent tester of winding up and the lone replica's clock
- Tests: `TestAPauseDoesNotExcuseALaterLeap`

**How it shows.** After a sleep of an hour, the replica leads with a clock that has leapt by 50 s, and asks nobody. Escrows would expire early.

**Cause.** The notaries confirmed the time before the next tick, and the tick then added the same hour to it.

**The fix.** What the replica has come to believe since the last tick is not aged beyond its clock.
