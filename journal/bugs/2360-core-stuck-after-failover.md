# 2360. The bank's core does not follow a failover from a hung PostgreSQL primary

- State: fixed
- Class: D
- Takes: a hung primary
- Found by: an independent trial
- Tests: `TestTheCoreLeavesAPrimaryThatHangs`

**How it showed.** This is finding F60. The primary was paused and its standby promoted, and 98 s later no payment could be made.

**Cause.** A transaction had no limit, lest a cancelled commit be taken for a safe one. So the hung primary kept all of the pool's connections.

**The fix.** A transaction ends when its caller gives up, with an error, which promises nothing. The core then drops all its connections, and gives each server 5 s to connect unless the URL says otherwise. In the same trial, payments were made 4 s after the promotion.

**Cost.** A transaction that outlasts its request is rolled back, and is done again.
