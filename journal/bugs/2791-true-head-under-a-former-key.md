# 2791. A ledger that has gone back serves on if it cannot tell that a head's former key was safe

- State: open
- Class: A
- Takes: a majority of old disks, and a change of the replicas' keys since the member last heard from them
- Found by: an independent trial
- Tests: `TestAHeadStopsALedgerThoughAKeyFromAnotherFileHasBeenRevoked`

**How it shows.** It remains of [2782](2782-heads-that-proved-nothing.md). The witness refuses the ledger, but the others are served without the lost payments, in these cases:

| Case | Why the head proves nothing | Shown |
|---|---|---|
| 4ac16274 saved the head, and the keys changed before that member's upgrade | It has no entry that lists the key. | On real processes, 2 runs of 2 |
| A key that the head's entry does not list has been revoked since | Nothing says whose file that key was in. | By the test |
| A replica's file has been stolen since | A thief could have made the head. | By reading |

**Promise broken.** 3.

**A way to fix it,** not built. A ledger's entry could keep its replicas' former keys, and name the node of each revoked one. No rule can fix the last case, unless a thief is to stop the ledger at will.
