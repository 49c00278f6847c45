# 4600. One bad bit makes a committee of one forget its last verdicts, in silence

- State: fixed
- Class: A
- Takes: outside the assumptions
- Found by: a review
- Tests: `TestACommitteeOfOneDoesNotStartWithoutTheEndOfItsLog`, `TestASoleCopyDoesNotOpenWithoutWhatItSynced`, `TestNoPowerCutMakesASoleCopyLookDamaged`

**How it showed.** We [read Pebble's source](../what-the-libraries-promise.md), and then flipped one bit in the write-ahead log of a store with 1,000 synced rows. It opened with no error, and lacked every row from there on.
A committee of one would then judge those payments afresh, and could abort one that it had executed. We showed the loss and the start, and did not go on to show two verdicts.

| The bit was in row | Rows left, in the store's first log | In a later log |
|---|---|---|
| 10, 500, 900 | 10, 500, 900 | It is refused as corrupt. |
| 990, 999 | 990, 999 | 990, 999 |

**Cause.** Pebble tells damage from a torn write by looking for a later record that says how far the log had been synced. It looks only in later blocks of 32 KB, and a new store's first log has no such records at all.
[236](236-lone-notary-sets-store-aside.md) had assumed that Pebble reports any damage. A ledger is not affected, since it turns that log off and its own has a witness. A member of a larger committee comes back as from an old disk, which is one of the f faults.

**The fix.** A notary that sits alone counts its syncs, in a row and then in the name of an empty file. A store whose row is behind that name is corrupt, so the notary does not start.

**Cost.** Such a notary makes two syncs for each one, for its other committees too, and they take turns. Others pay nothing. We first left the renaming unsynced, and the test's power cut then lost the witness. No backup has that log, so its operator can only give the committee up, as for 236.
