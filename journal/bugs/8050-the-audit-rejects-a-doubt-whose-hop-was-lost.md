# 8050. The simulator's audit rejects a true doubt if a second restore has lost the hop that raised it

- State: fixed
- Class: E
- Takes: two restores within seconds, and a universal payment that both have lost
- Found by: CI
- Tests: `TestTwoRestoresPutEveryHopBackThoughTheHorizonIsShort`

**How it showed.** Seed 277 said that B lists an `in_doubt` break whose payee lacks nothing.

**Cause.** B's restore lost a payment's first hop, while A still held the second. The connector replayed its stub, and B's wallet listed the first hop as in doubt, since nobody could say whether the receiver had signed. Then A was restored, and lost the second hop too.
The doubt is right, and only the operator may end it. But the audit allowed one with no hop left only if a lost hop had been refunded, and this one was still held.

**The fix.** The audit remembers the universal hops that a ledger has shown as held, as well as those shown as refunded. It still rejects a doubt about an atomic payment, about one that no ledger ever showed, and about one whose remaining hops have all executed. The product is unchanged.
