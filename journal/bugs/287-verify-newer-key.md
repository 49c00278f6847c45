# 287. `relay verify` calls an honest key revoked if it is newer than the directory's file

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the fix of bug 230
- Tests: `TestAKeyNewerThanTheDirectoryIsNotCalledRevoked`

**How it showed.** By reading. A firm that has once revoked a key changes its key again, and signs a receipt. To someone whose directory is from before that change, `relay verify` said that the firm "has revoked a key that signed this". The receipt was still valid.

**Cause.** Any key that the entry did not list was taken to be too old for it.

**The fix.** An entry leaves keys out only once it is full, at 16. Until then, a key that it lacks is newer, and draws no warning. A full entry cannot tell, so the warning now says that the key is not listed and that the directory may be out of date, and `--json` marks it `unlisted`.

**What it costs.** One new field in the answer. A firm that has had a theft and 16 keys still draws that warning from a stale directory.

**The tests.** The test asks about a revoked key, and about a newer one with an entry that has room and one that is full. Without the check for room it fails, and with it, it passes. Bug 230's tests still pass.
