# 8. A standby does not notice that a ledger lost power, and misses the claim that it exists to make

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAStandbyClaimsAfterItsLedgerLostPower`, `TestAStandbyClaimsAfterTheOutgoingLedgerLosesPower`

**Seen at ccfae1d** (simulator): "the receiver was paid 2.03s after the cut. The standby was up throughout, and had 6.87s to claim"; both tests fail, 1 of 1, 0.1 s each. Controls pass.

**How it shows.** The connector is down. All the outgoing ledger's replicas, or its only one, lose power and are back in 0.1 s. An honest receiver then accepts. The standby hears nothing, and the incoming escrow expires. Nobody is hostile.

**Promise broken.** promises.md 2, given "it or its standby is up in time"; power cuts "even of every node at once" are allowed. The threat model lists the 10 s delay as a known gap, but not that it costs money.

**Cause.** A standby only listens, and a new leader cannot dial it. `Client.sound` writes only after some sign of an election, and here none comes. So `Live` stays true, and `pollExecutions` rests, until TCP's keep-alive ends the link after 10 s. That is longer than the gap (4.8 s; 9.7 s by keygen's defaults).

**A way to fix it.** Write to an idle leader several times in each `failover`; a dead link then ends at once. Tried in `Standby.Ready`, with `GetStatus` every 500 ms: both tests pass. Keep it to standbys, or idle nodes wake more.
