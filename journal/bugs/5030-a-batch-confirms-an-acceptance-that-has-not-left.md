# 5030. A payment is refunded though its receiver's acceptance was confirmed seconds before the deadline

- State: fixed
- Class: B
- Takes: a beat, an acceptance by `/v1/batch`, and a crash of the receiver's wallet that lasts until the deadline
- Found by: an independent trial (G3)
- Tests: `TestNoCallConfirmsAnAcceptanceBeforeItHasLeft`, `TestAnAcceptanceThatARationWithholdsIsNotSaidToHaveLeft`, `TestAUniversalAcceptanceIsSaidToHaveLeftOnlyOnceItsClaimHas`, `TestACallDoesNotWaitForTheClaimOfAnOfferThatHasEnded`

**How it showed.** With a beat of 200 ms, the wallet was killed as soon as it had answered a batch, over 3 s before the deadline. Six payments of six were refunded. The single call had no such loss.

**Cause.** A batch waited for its answers' rows, which leave on the ledger's beat. Their signatures leave on the committee's, which may be twice as long. Only the single call waited for that too.

**The same mistake elsewhere.** We found two more by reading, and both calls had them. An acceptance that a notaries' ration withheld was said to have left, and is [now refused](5020-notaries-drop-timely-acceptances.md). So was a universal claim that still waited for its sender's turn at the ledger, where the row can overtake it.

**The fix.** The single call is now a batch of one. It returns once every answer that was not refused is in a message to its committee or its ledger, or has seen its offer end.

**What failed.** We first waited for the ledger's reply to a claim. Three fault tests then hung, since they have a call return while the ledger reads no claims, so the ledger's client now says when a request leaves.

**Cost.** A batch with answers returns up to one beat later, and later still if some of them wait for their turn. The other answers in it leave as soon as before. We did not measure its effect on a client's rate.

**What remains.** A message that is with a link which has yet to be made dies with the process, as does one that its reader drops when the link ends. Its row then serves only a wallet that is back by the deadline. That is [bug 5031](5031-an-answer-is-lost-with-its-link.md).

**Why our checks missed it.** The simulator calls the core, and not the API. `lab/check` does not call an acceptance timely if its wallet then fails, and only a busy network has a beat.
