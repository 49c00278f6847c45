# Which heads may stop a ledger

**Problem.** A signed head that a ledger lacks stops it. Once the signer's key has been changed, removed or revoked, to disbelieve the head hides a loss
([2791](bugs/2791-true-head-under-a-former-key.md)), and to believe it lets whoever has the old key stop a sound ledger ([2871](bugs/2871-a-removed-replicas-key-stops-a-ledger.md)).

**Decision.**

| The key | Counts |
|---|---|
| Is a replica's present one | Always. |
| Is in a present replica's file, and neither it nor a later one there is revoked | Whenever that replica is up to say so. |
| Is any other that was listed when the disks were last used, or since | During the wait for witnesses after a start. Also in the first word of a member that was awaited in vain, until the leader or the entry changes. |

The last row gives a thief little. It could stop the ledger until the revocation anyway, and now can until the first start after it has heard its members, if every replica was down for the revocation.
A restore writes the present entry's serial to the disk, so it is not stopped again.

## The options

- **Any key that an old entry lists, unless something has been revoked since.** This was built first, and had both bugs.
- **Former keys in the entry.** An entry has room for few, every fork would have to merge them, and it would lack those that an earlier release changed. Not built.
- **A row in the log for each member's last true head.** A stolen key could then count once for each member, however late it returned. But a hostile member could keep that one word for years, so a revocation would never end the thief's power. Not built.

## What no rule can do

A member that has been silent since before a theft shows a head under the stolen key. Whether it is honest and the ledger went back, or it has the key and the ledger is sound, the ledger's disks and the message are the same.
So each rule errs in one of those runs. This one believes the member while the ledger has only just started, and afterwards refuses only that member, and raises `RelayLedgerDoubted`.
