# 401. An entry that is signed from a backup brings a stolen key back, or its own revocation is ignored

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestNoEntryFromAnOldCopyBringsARevokedKeyBack`, `TestAnEntryFromABackupIsRefusedUntilItHasBothRevocations`, `TestAReloadFailsIfTheNodeHasARivalOfItsFirmsEntry`, `TestATheftRevokesEveryKeyInTheFileSinceTheEarliestTimeGiven`

**How it showed.** A ledger revoked its operator's key, and then signed twice from an earlier copy of `identities/`. The thief could issue money again.
In the other order, the revocation had a serial that the replicas already held. Every command reported success, and the thief went on. Both showed on real processes.

**Cause.** Nodes and commands compared entries by their serials alone, which takes it that each was made from the one before.

**The fix.**

- A node takes no entry that lists or grants a key that the held one revokes.
- `relay directory add` and `relay admin reload` fail if they see two entries that contradict each other, and say what to run. A reload only warns of another firm's.
- A command that signs then follows the published entry, and keeps the revocations of both, and their successors.
- `--stolen` revokes the latest 16 keys in the node's file. For a replica or an operator it revoked only the listed one, so an old copy could list an earlier.
  A second `--stolen` with an earlier time now also applies to the keys that are already revoked. That correction used to be ignored.

Rivals that reach different nodes before either has heard of the other still part the network, which is [bug 405](405-rival-entries.md).

**What it costs.** A revocation cannot be undone by editing the entry. No format changes.

**The tests.** The three that run commands fail without the fix. Both cases were rerun on real processes. In the first the thief stayed out. In the second the reload failed, and repeating the change shut the thief out.
