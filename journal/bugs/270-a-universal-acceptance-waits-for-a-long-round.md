# 270. A universal acceptance waits for a starved wallet's round, and can miss its expiry

- State: fixed
- Class: B
- Takes: plain use
- Found by: a developer of the wallet
- Tests: `TestAUniversalAcceptanceThatIsGivenInGoodTimeIsPaid`, `TestAnAcceptanceDoesNotWaitForAWalletsFirstLongRound`, `TestAnAcceptanceForABillDoesNotWaitForALongRound`

**How it showed.** A receiver accepted a universal offer over 2 s before its deadline, at a wallet whose round then lasted 5 s. The claim left too late, and the payment was refunded. We have seen it only in this model of a long round.

**Cause.** It was what remained of [bug 64](064-accept-answered-before-sent.md). Only an atomic acceptance could go round the core, only if it was not for an Open Payments bill, and only once the wallet knew itself starved.

**The fix.** Every acceptance that a customer gives can now go round the core.

- For a universal offer the API signs the claim, and sends it with no tag to every replica, since the leader may have changed during the round. The core makes its own claim afterwards, and repeats that.
- For a bill, the API takes the offer from the same place, has the bill save its room, and then signs.
- A wallet learns that it is starved only when a round ends. So an acceptance that the core has not sent within 250 ms is sent by the API too, even if the core has already taken it.

An automatic acceptance is not given by a call. It is signed in the round in which the core comes to the offer, so a wallet that comes to an offer too late lets it be refunded, and tells nobody otherwise.
While a round lasts, the API can use only the links that are up, and no detour.

**What it costs.** A starved wallet signs a universal acceptance twice, and its ledger gets the claim twice. An acceptance that is 250 ms late is sent twice. No format changed. Speed was not measured.

**The tests.** Without the fix the first said "it was accepted over 2s before its deadline (error: <nil>), and was refunded". It now starts the long round with another call, since the acceptance no longer reaches the core, and would not have started it.
The second is the same at a wallet that is told of no wait, and with a batch. The third holds a round until the payment has been paid.
