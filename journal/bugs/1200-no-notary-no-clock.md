# 1200. In a network with no notary, a lone replica believes a leap of under a minute at once

- State: fixed
- Class: A
- Takes: a rare fault, on a ledger of one replica, in a network whose directory lists no notary
- Found by: the developer of the fix of bug 668
- Tests: `TestWithNoNotaryALeapOfUnderAMinuteCutsShortNoEscrow`, `TestWithNoNotaryNoLeapCutsAnEscrowShort`, `TestARestartWithinOneBootNeedsNobodysClock`, `TestAfterARebootALoneReplicaWaitsForAConnectorThatCouldLoseAndSaysWhy`, `TestALeapThatHarmedNobodyDoesNotExcuseASecond`, `TestWithNoNotaryAShortLeapIsNotBelievedAgainstAConnector`, `TestWithNoNotaryALyingPayeeGainsNoTimeAndHoldsUpNoClaim`

**How it shows.** As [bug 668](668-leap-under-a-minute.md) did: the escrow is refunded early, and the connector loses it. [Bug 432](432-only-connector-far-behind.md)'s wait remains there too.

**Cause.** The replica has no clock to ask but its callers', and bug 668's page shows that those cannot tell a leap from a real stop.

**The fix.** The replica notes when its machine booted, so the uptime accounts for any restart of the process. After any other leap of under a minute it serves with two times: it refunds by the one that the connectors have reached, and pays a claim only if that is timely by both.
A longer leap waits, loudly, for each connector that is owed a universal escrow. [The journal](../lone-clock.md#with-no-notary) has the options and the ways out.
