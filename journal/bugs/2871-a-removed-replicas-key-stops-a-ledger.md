# 2871. A removed replica's key can stop a sound ledger

- State: open
- Class: C
- Takes: a hostile member that has the key file of a removed replica
- Found by: an independent trial
- Tests: `TestARemovedReplicasKeyStopsNoSoundLedger`

**How it shows.** A replica is removed with `relay ledger replicas --remove`. Another ledger's wallet then shows a made-up head that is signed with that replica's key, and the old entry, which is public.
The ledger stops as one that has gone back, and a restart does not end that. c3be9a5a serves on.

**Cause.** Since the fix of [bug 2782](2782-heads-that-proved-nothing.md), a leader believes any key that a replica ever had, until the ledger next revokes one.
A removal revokes nothing, and the guide does not say to destroy the key.

**A fix to try.** Have a removal revoke the key, or keep the former keys of present replicas in the entry and believe only those. Either must be weighed against [bug 2791](2791-true-head-under-a-former-key.md).
