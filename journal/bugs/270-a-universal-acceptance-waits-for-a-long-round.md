# 270. A universal acceptance waits for a starved wallet's round, and can miss its expiry

- State: open
- Class: B
- Takes: plain use
- Found by: a developer of the wallet
- Tests: `TestAUniversalAcceptanceThatIsGivenInGoodTimeIsPaid`

**How it shows.** A receiver accepts a universal offer over 2 s before its deadline, at a wallet whose round then lasts 5 s. The call returns only when the claim has left, which is too late, and the payment is refunded. No money is lost. We have seen it only in this model of a long round.

**Cause.** It is what remains of bug 64. An atomic acceptance now goes round the core, but a universal one is a command to the ledger, and only the core knows the leader and its route.
Automatic acceptances, those of Open Payments' bills, and atomic ones at a wallet that does not yet know itself starved also wait for the end of a round.

**A way to fix it.** Have the core lend the front end the leader's key with each universal offer, and let the front end send the claim under a tag that nobody awaits. The core would repeat it. This was not tried.
