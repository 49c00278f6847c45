# 2919. `may-stop` lets a notary go though its committee then refuses every order

- State: open
- Class: B
- Takes: a notary that is short of space
- Found by: an independent trial
- Tests: `TestANotaryMayNotStopIfTooFewOthersHaveSpace`

**How it shows.** One of four notaries was short of space, and payments went on. `relay admin may-stop` exited 0 for another, and then all 10 atomic orders got `disk_full`.

**Cause.** The fix of [2503](2503-may-stop-beside-full-disk.md) is only in a replica's `MayStop`.

**A way to fix it,** not tried. Refuse if this member is needed for a quorum with space.
