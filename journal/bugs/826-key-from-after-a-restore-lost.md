# 826. A key that is published after a restore is lost if the wallet's disk from before the restore is put back

- State: open
- Class: A
- Takes: an operator's act, and the wallet's disk going back twice
- Found by: a tester of the fixes
- Tests: `TestAKeyFromAfterARestoreOutlivesADiskFromBeforeIt`

**How it shows.** A key ID is published and withdrawn. The ledger is restored to before that, and the wallet runs with a disk that does not know of those changes either. The holder publishes a key under the same ID, which is confirmed.
Then a disk from before the restore is put back. The key is no longer served, and must be published again.

**Promise broken.** Confirmed data is not lost (P14).

**Cause.** The changes of a key are ordered only by their numbers, and the restored ledger gave those out again. The disk that is put back knows a higher number, takes its own change for the later one, and writes it to the ledger (`mendKey`).
By reading, if that disk's last change is a key, that key comes back in the same way.

**A way to fix it.** Not tried. The disk could keep a digest of the last change, as it does for a grant's acts, and so see that the two histories differ. It would still need a rule for which is the later.
