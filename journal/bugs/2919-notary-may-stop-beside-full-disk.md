# 2919. `may-stop` lets a notary go though its committee then refuses every order

- State: fixed
- Class: B
- Takes: a notary that is short of space
- Found by: an independent trial
- Tests: `TestANotaryMayNotStopIfTooFewOthersHaveSpace`, `TestANotaryMayNotStopIfTooFewOthersReachEachOther`, `TestANotaryMayNotStopWhileAnotherIsFarBehind`

**How it showed.** One of four notaries was short of space, and payments went on. `relay admin may-stop` exited 0 for another, and then all 10 atomic orders got `disk_full`.

**Cause.** The fix of [2503](2503-may-stop-beside-full-disk.md) was only in a replica's `MayStop`.

**The fix.** A notary with space refuses if the others have no quorum with space. One that is short itself may stop, and so may any member of a committee that is closed already, or no disk could be enlarged.

Notaries also had the mistakes of [2917](2917-may-stop-while-a-voter-is-behind.md) and [2918](2918-may-stop-with-followers-apart.md). A member now counts only if it is within 32 blocks of the asker, and the quorum that is left must reach each other.
That second check has moved into `standing.Poll`, which replicas and notaries share.

**Cost.** One field in the answer, and each member passes the question on to the rest. The search for a quorum is greedy, so with several cuts among seven or more it may refuse a stop that was safe.
