# 2800. A restore loses a universal payment, or leaves it to others, if its origin restarted or lost a link

- State: fixed
- Class: A
- Takes: a restore, and a restart of the sender's wallet or a broken link to it
- Found by: a review
- Tests: `TestAnOriginThatLacksItsSpareAsksForAnother`, `TestASpareThatIsLostWithItsLinkIsSentAgain`

**How it showed.** We checked the arguments on bugs [2408](2408-a-hop-expires-during-a-restore.md) and [2684](2684-a-spare-signature-is-lost-too.md), and both claimed too much. An origin that was down for only 0.1 s had the same result as one that stayed down.
Its sender was refunded. The suspense account bore the payment, or, if the last ledger was lost too, a receiver that had been told `paid` had nothing. The receiver's wallet had the signature all the while.

**Cause.** That wallet sent a spare once, and forgot its signatures once it had sent them after losing its ledger.

**The fix.** It keeps them, and sends one again on a `WantSpare`. An origin sends that when a ledger on the route is silent and it has no spare, and when its link to that wallet is back.

**Not chosen.** The receiver's wallet could send them again on each new link. A starting origin would drop them, since it has yet to read its attempts.

**Cost.** An index of the kept signatures. A payment that goes well sends nothing more.
