# 2773. A stalled connector loses a universal payment, though the origin has the signature

- State: fixed
- Class: A
- Takes: a connector that is paused, down or cut off for longer than its gap
- Found by: an independent trial
- Tests: `TestAnOriginClaimsForAConnectorThatIsStalled`, `TestAStarvedConnectorLosesNothingWhileTheOriginHasTheSignature`

**How it showed.** A connector was paused, and the receiver accepted. The receiver got 5,000, the sender was refunded, and the connector bore the loss. With the receiver's wallet killed as well, nothing was lost.

**Cause.** The origin had a spare signature all along, but used it only if it lost that wallet or a ledger was silent. We had filed the case under [bug 2406](2406-a-starved-connector-loses.md), as one with no fix.

**The fix.** It also uses the spare when its own hop is late, and a look has shown that the last hop executed.
The claim passes the same checks as before, so it still needs the last ledger's word that the receiver was paid ([bug 2403](2403-paid-on-a-bare-signature.md)).

**Cost.** A connector that leaves its claims to the origin is no longer shunned for that, since the payment ends as paid, after two of the origin's waits. A late payment costs the origin two signature checks and its claims. `lab/cost` is within its budgets.
The tests of what a connector loses, and reports, now drop the spare too, and demand what they did before.
