# 2791. A ledger that has gone back serves on if it cannot tell that a head's former key was safe

- State: fixed
- Class: A
- Takes: a majority of old disks, and a change of the replicas' keys since the member last heard from them
- Found by: an independent trial
- Tests: `TestAHeadStopsALedgerThoughAKeyFromAnotherFileHasBeenRevoked`, `TestAReplicaKnowsItsFormerKeyOnAHeadThatComesWithNoEntry`, `TestAHeadStopsDisksThatAreOlderThanTheTheftOfItsKey`

**How it showed.** It remained of [2782](2782-heads-that-proved-nothing.md). The witness refused the ledger, but the others were served without the lost payments, in these cases:

| Case | Why the head proves nothing | Shown |
|---|---|---|
| 4ac16274 saved the head, and the keys changed before that member's upgrade | It has no entry that lists the key. | On real processes, 2 runs of 2 |
| A key that the head's entry does not list has been revoked since | Nothing says whose file that key was in. | By the test |
| A replica's file has been stolen since | A thief could have made the head. | By reading |

**Promise broken.** 3.

**Cause.** The leader judged a former key by the ledger's entries alone, which do not say whose file a key was in.

**The fix.** The leader asks the replicas, and the one that has the key in its file says whether that file has been stolen since. That needs no entry, and no guess at whose key was revoked.
A stolen key counts in a member's first word to disks that are older than the revocation. We had written that no rule could do that unless a thief were to stop the ledger at will, which was wrong.
[The journal](../which-heads-count.md) has the options.

**Limit.** A head whose key was stolen or removed proves nothing if it comes with no entry, or if its member returns only after a failover or a later entry. The ledger then has no witness that it can believe, which is [bug 2412](2412-a-ledger-that-went-back-serves-on.md).

**Cost.** One round trip among the replicas for such a head. No format changes.
