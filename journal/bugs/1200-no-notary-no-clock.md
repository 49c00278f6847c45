# 1200. In a network with no notary, a lone replica believes a leap of under a minute at once

- State: open
- Class: A
- Takes: a rare fault, on a ledger of one replica, in a network whose directory lists no notary
- Found by: the developer of the fix of bug 668
- Tests: `TestWithNoNotaryALeapOfUnderAMinuteCutsShortNoEscrow`

**How it shows.** As [bug 668](668-leap-under-a-minute.md) did: the escrow is refunded early, and the connector loses it. [Bug 432](432-only-connector-far-behind.md)'s wait remains there too.

**Cause.** The replica has no clock to ask but its callers', and bug 668's page shows that those cannot tell a leap from a real stop.

**Why it is left.** The only safe rule is to refuse every restart until the operator gives `--clock-is-right`. That would stop such networks, which work today, from recovering by themselves, and each such wait can itself cost a connector a claim.
`relay check` and the replica's log warn of it. The way out is to run one notary on another machine, or three replicas.
