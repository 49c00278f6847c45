# 820. A replacement of an Open Payments key that fails can leave neither key

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a reader of the code
- Tests: `TestAFailedTurnChangesNothing`, `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack`

**How it showed.** A key was replaced. The change's mark reached the ledger, but its answer was lost, so the call failed and the disk kept the old key. After a restart the account had neither key.

**Promise broken.** Confirmed data is not lost (P14).

**Cause.** The mark of [bug 770](770-withdrawn-key-comes-back.md) said that the key had changed, but not to what.

**The fix.** The slot now holds the new key ([821](821-keys-and-grants-lost-with-the-disk.md)). The old key stands until the call is repeated or the wallet restarts, and the new one from then.
Since slots now differ, a change that finds another in its slot goes on to the next. Otherwise a withdrawal could be confirmed by a replacement that landed late.

**The tests.** The first fails without the fix. The second guards the fix itself. Both use a stand-in for the ledger: the lost answer was not tried on real processes.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
