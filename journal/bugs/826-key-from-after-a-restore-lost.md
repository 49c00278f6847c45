# 826. A key that is published after a restore is lost if the wallet's disk from before the restore is put back

- State: fixed
- Class: A
- Takes: an operator's act, and the wallet's disk going back twice
- Found by: a tester of the fixes
- Tests: `TestAKeyFromAfterARestoreOutlivesADiskFromBeforeIt`, `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack`

**How it showed.** A key ID is published and withdrawn. The ledger is restored to before that, and the wallet runs with a disk that does not know of those changes either. The holder publishes a key under the same ID, which is confirmed.
Then a disk from before the restore is put back. The key is no longer served, and must be published again.

**Promise broken.** Confirmed data is not lost (P14).

**Cause.** The changes of a key were ordered only by their numbers, and the restored ledger gave those out again. The disk that was put back knew a higher number, took its own change for the later one, and wrote it to the ledger.

**The fix.** Each change has a time, sealed in its slot and noted on the disk. The later of the disk's last change and the ledger's stands, and is written to whichever lacks it (`keyChange` in `openpayments/keys.go`).
The time is the wallet's clock, raised if need be to just after the last change that the disk or the ledger has. So the clock decides only between two changes that were made in ignorance of each other. If either has no time, the numbers decide as before.

A withdrawal now puts its ID on the account's list too. A first version did not, and in a run of random restores an empty disk missed one.

**What it costs.** Publishing the same key again takes a commit and a slot, and fails while the ledger has no space: it has to outrank a withdrawal that only another disk knows of.
Withdrawing an ID that is not listed takes one more slot. The first use of an account's keys after a start reads two slots for each ID, both at once.
A withdrawal is a sealed text and no longer a bare mark, and the store has a new kind of entry. The release before reads neither.

**What it does not cover.** If the ledger and the disk go back together, and the clock is then behind the change that they lost, a disk or a backup that still has that change wins. The wallet has nothing else to order the two by.
With such a clock that can now happen even where the numbers were right by chance. Changes that an earlier release made have only their numbers.

**The tests.** The first two fail without the fix, and the others guard the fix itself. The second puts disks and ledgers back at random, half the time under a random clock.
On real processes the key was lost without the fix and kept with it. Keys were also right after an upgrade from the release before, a return to it, a restore and a second upgrade.
With 100 ms each way to the ledger, a withdrawal took 1.2 s, against 2.1 to 2.9 s in the release before.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
