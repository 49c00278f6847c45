# 96. With three cents, a wallet can make a connector that has just restarted refuse everybody's payments

- State: open
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestThreeCentsCannotShutARestartedConnector`

**Seen at ccfae1d** (simulator): "with 3 of the connector's 100,000 locked, an honest payment of 100 ends so: refused, over_limit by c", in all three classes; 1 of 1, 0.2 s. Both controls pass.

**How it shows.** A wallet has the connector lock three cents early. After a restart it pays in for the same slots, with letters that name 2^50. Other wallets' payments out of that account are refused until the cents come back, within 40 s. No money is lost.

**Promise broken.** liquidity.md: "some is always left for other corridors".

**Cause.** `incomingChanged`, case `to.outgoing[...]`, calls `adopt` (admit.go). That books `f.leg.Out.Amount`, from a letter that was never judged, and not the amount of the escrow that fills the slot. `account.outgoing` keeps only keys.

**A way to fix it.** Keep each outgoing escrow's amount in `account.outgoing`, and adopt that. Tried: the test passes. `adopt` also takes the class, the next hop and the expiry's second from the same letter and terms: take those from the escrow too.
