# 7065. `relay verify` passes a receipt from within a theft whose time was corrected

- State: fixed
- Class: C
- Takes: a stolen key file that has over 16 keys
- Found by: an independent trial
- Tests: `TestATheftIsDatedByTheEarliestWordOfIt`, `TestVerifyWarnsOfARevokedSigner`

**How it showed.** A firm said `--stolen 1s`, and then `--stolen 24h`. An atomic receipt of a minute before, under one of its oldest keys, was still "Valid." This is what [5370](5370-verify-passes-a-receipt-under-a-revoked-key.md) had left.

**Cause.** A key that the entry no longer lists was dated by its first revocation, and not by its earliest. The correction also reached only the last 16 keys, though one more had been revoked.

**The fix.** Such a key is dated by the earliest revocation, and a correction reaches every revoked key in the file. The same mistake was in a third place: an entry with over 64 revocations dropped the oldest with their times. The oldest that it keeps now takes the earliest of those.

**Cost.** After so many revocations, one key counts as stolen for longer than it was.
