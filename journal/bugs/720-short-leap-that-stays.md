# 720. A lone replica whose clock stays ahead by under a minute still cuts escrows short

- State: open
- Class: A
- Takes: a rare fault
- Found by: a developer of the ledger
- Tests: `TestAClaimSucceedsWhileALoneReplicasClockIsStillAhead`

**How it shows.** This is what remains of [bug 668](668-leap-under-a-minute.md). A lone replica and its wallet restart 50 s ahead, and stay so. A connector's claim, timely by its own right clock, waits and is then refused. It showed in a unit test.
By reading, an escrow is also cut short if its payee and standby are silent for eight times `message_ms`, if most of the parties share the wrong clock, or if earlier escrows have used up the wait.
While no disputed escrow is due, the wrong time enters the log, and a further restart then takes it for right.

**Promise broken.** P43.

**Cause.** The replica sees just the same if it was really down for 50 s and the connector is slow, or lies. To execute the claim would then pay a late one, at the cost of a payer who can no longer claim upstream. No answer is right in both cases, so it waits for a clock to be put right, and then goes by its own.

**What was tried.** The wait of bug 668. A longer wait for a silent payee, or a veto against the majority, would let one connector delay the claims of all the others after a plain restart.
Only a further clock that can be trusted settles it, as a ledger of three replicas has. Where the wallet too disputes the leap, going by the callers' time might be safe. That has not been tried.
