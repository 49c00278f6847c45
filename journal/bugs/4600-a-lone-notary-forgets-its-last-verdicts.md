# 4600. One bad bit makes a committee of one forget its last verdicts, in silence

- State: fixed
- Class: A
- Takes: outside the assumptions
- Found by: a review, and an independent trial (G18)
- Tests: `TestACommitteeOfOneDoesNotStartWithoutTheEndOfItsLog`, `TestACommitteeOfOneDoesNotStartWithItsLogCutShortOrEmpty`, `TestASoleCopyDoesNotOpenWithoutWhatItSynced`, `TestNoPowerCutMakesASoleCopyLookDamaged`

**How it showed.** We [read Pebble's source](../what-the-libraries-promise.md), and then flipped one bit in the write-ahead log of a store with 1,000 synced rows. It opened with no error, and lacked every row from there on.
A committee of one would then judge those payments afresh, and could abort one that it had executed. We showed the loss and the start, and the trial went on to show two verdicts on real nodes: the receiver was paid, and the sender was refunded.

| The bit was in row | Rows left, in the store's first log | In a later log |
|---|---|---|
| 10, 500, 900 | 10, 500, 900 | It is refused as corrupt. |
| 990, 999 | 990, 999 | 990, 999 |

**Cause.** Pebble tells damage from a torn write by looking for a later record that says how far the log had been synced. It looks only in later blocks of 32 KB, and a new store's first log has no such records at all.
[236](236-lone-notary-sets-store-aside.md) had assumed that Pebble reports any damage. A ledger is not affected, since it turns that log off and its own has a witness. A member of a larger committee comes back as from an old disk, which is one of the f faults.

**The fix.** A notary that sits alone counts its syncs, in a row and then in the name of an empty file. A store whose row is behind that name is corrupt, so the notary does not start.

**Cost.** Such a notary makes two syncs for each one, for its other committees too, and they take turns. Others pay nothing. We first left the renaming unsynced, and the test's power cut then lost the witness. No backup has that log, so its operator can only give the committee up, as for 236.

**The other files.** With the fix, we had a real notary execute 400 payments while the senders' ledger was down, stopped it, and damaged its store. No sender was refunded.

| The damage | The notary |
|---|---|
| Its log is removed or cut short, in its first life or its second. | It stops, and names the witness. |
| Its `.values` files, or its tables, are removed, cut short or have a bad bit. | It stops, and names the file. |
| The witness is removed. | It starts, and all 400 execute. |
| Every file of the store is removed. | It starts as with an empty disk. It gives no verdict, so the 400 stay locked, and it says that it is ready. |

Two faults together can still pass: a damaged log whose witness is gone too. So, by our reading, can the loss of the older of two logs, which exist only if a crash came during a flush.

**Why it was missed.** The simulator's store has no files, and no run of `lab/life` or `lab/check` flips a bit under a committee of one.
