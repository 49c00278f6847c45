# 900. After a lost disk, one busy account holds up the reading of all later ones, and a restore brings back their revoked grants and withdrawn keys

- State: fixed
- Class: B
- Takes: an operator's act, after the wallet's disk was lost
- Found by: a tester of the fixes
- Tests: `TestARestoreRevivesNothing`

**How it showed.** The ledger is 20 ms away each way, and one account has made 600 payments under a grant. The ledger is backed up. One idle account then revokes a grant, and another withdraws a key.
The wallet loses its disk and serves for a minute, and the ledger is restored. The key is served, and the revoked token pays. Without the 600 payments, ten seconds were enough for both to stay ended.

**Promise broken.** Even after a lost disk, no revoked token with consent works (P35). This is what the fix of [bug 825](825-lost-disk-then-a-restore.md) left.

**Cause.** `keepRegister` read one account at a time, to its end. So the time grew with all the payments of all earlier accounts. The register's own slots were read one by one too, before anything else.

**The fix.** The wallet reads 16 of the register's slots at once. It then reads the keys of 16 accounts at once and, apart from those, the grants of 16. The fix of [bug 895](895-lost-acts-read-one-at-a-time.md) shortens each grant's reading.

**What it costs.** Up to 15 more reads at each start, and the others come in a shorter time. By estimate they can take half of the wallet's room for reads.

**What it does not cover.** The time is shorter, but still has no bound, and a restore within it is [bug 642](642-ledger-and-disk-back-together.md).
Sixteen busy accounts hold up the grants of later ones, though not their keys. Sixteen with long lists of keys hold up the keys.
Within an account, grants are read one after another, and a revocation after all of its grant's earlier acts.

**The tests** fail without the fix. On real processes, with three seconds between the faults, the key and the token came back with only the fix of bug 895, and neither did with both fixes. With ten seconds the fix of bug 895 was enough.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
