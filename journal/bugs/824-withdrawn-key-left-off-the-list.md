# 824. After a lost disk and then a restore, a withdrawn key comes back if a new key ID was published since

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestARestoreRevivesNothing`

**How it showed.** The ledger was backed up, a key was withdrawn and another published. The wallet lost its disk, and served the right keys. Then the ledger was restored, with the wallet's folder kept, and the withdrawn key was served again.
The fix of [bug 821](821-keys-and-grants-lost-with-the-disk.md) brought this.

**Promise broken.** No key comes back that was withdrawn (the application guide; P36).

**Cause.** A new list of an account's key IDs left out the withdrawn ones. So the empty disk never learned of the withdrawal, and could not write it again.

**The fix.** A list keeps as many withdrawn IDs as fit in its slot, the latest first: 31 IDs in all, of which at most 16 have a key.

**What it costs.** A list grows to 2 KB, and the first use of an account's keys after a start reads up to 31 slots at once.

**What it does not cover.** IDs that have dropped off the list, and accounts that nobody uses between the two faults, were [bug 825](825-lost-disk-then-a-restore.md).

**The test** fails without the fix.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
