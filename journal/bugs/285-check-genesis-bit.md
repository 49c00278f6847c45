# 285. One bad bit in the file `genesis` has `relay check` refuse a sound replica, and blame its settings

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 240
- Tests: `TestCheckDoesNotBlameTheSettingsForABadBit`

**How it showed.** With a bit flipped in `genesis`, `relay check` said that the data "was written under other [ledger] settings". A start succeeded, and wrote the file again.

**Cause.** The file is a copy of the store's digest, and had no checksum.

**The fix.** It has one. The check treats a damaged file as it does a missing one.

**What it costs.** The file is four bytes longer. Until a start has replaced one that is damaged, or has no checksum, the check cannot see changed settings. The start still does.

**The tests.** The test is the case that showed it, with a bit flipped at each end of the file. It fails without the fix, and passes with it.
