# 2871. A removed replica's key can stop a sound ledger

- State: fixed
- Class: C
- Takes: a hostile member that has the key file of a removed replica
- Found by: an independent trial
- Tests: `TestARemovedReplicasKeyStopsNoSoundLedger`, `TestAStolenKeyStopsNoLedgerThatHasHeardItsMemberOrLoggedTheTheft`

**How it showed.** A replica was removed with `relay ledger replicas --remove`. Another ledger's wallet then showed a made-up head that was signed with that replica's key, and the old entry, which is public.
The ledger stopped as one that has gone back, and a restart did not end that. c3be9a5a served on.

**Cause.** Since the fix of [bug 2782](2782-heads-that-proved-nothing.md), a leader believed any key that a replica ever had, until the ledger next revoked one. A removal revokes nothing.

**The fix.** A former key counts only if a present replica has it, or against disks that have just started and are older than its removal. See [the journal](../which-heads-count.md).
To have a removal revoke the key would have missed the older keys in the same file, and would have widened [bug 2791](2791-true-head-under-a-former-key.md).

**Cost.** As for 2791.
