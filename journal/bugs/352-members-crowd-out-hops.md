# 352. Ten members that pay themselves dust have most of a connector's universal hops across a ledger refused

- State: open
- Class: E
- Family: griefers
- Takes: a hostile member
- Found by: a developer of the ledger
- Tests: `TestMembersCannotUseUpTheRoomForAConnectorsHops`

**How it shows.** This is what remains of [bug 116](116-members-fill-due-room.md). Ten members take nearly all the room for universal escrows that expire in one period.
An honest connector can then pay other connectors there only eight times in that period, and 92 of its 100 hops are refused as `over_limit`. Some hundred members could leave it none.
No money is at risk, and senders blame nobody. Hops to the ledger's customers, and atomic payments, are not affected.

**Promise broken.** ledger.md: "Whoever sends a lot slows only itself".

**Cause.** The ledger cannot tell a connector's hop from dust between members, and a place that is taken cannot be taken back.

**A way to fix it.** Not tried. An equal part for each of 300 connectors would be some 27 places. A useful part needs the operator to say which connectors matter, or a charge for a place.

Either is a new feature.
