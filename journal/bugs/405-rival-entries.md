# 405. A revocation does not spread to nodes that hold a rival entry with its serial

- State: open
- Class: C
- Takes: an operator's act
- Found by: a developer of the directory
- Tests: `TestARevocationSpreadsPastARivalWithItsSerial`

**How it shows.** This is what remains of [bug 401](401-entry-from-an-old-copy.md). A firm signs from two copies of its offline folder, and gives each entry to a node that has not yet heard of the other.
No command sees both, so all succeed. Each node keeps the one that it hears first, and those with the rival go on taking the stolen key.
If the firm goes on from the rival, the nodes that hold the revocation refuse its later entries. Either lasts until it [signs one that follows both](../../docs/guides/keys.md#sign-from-a-backup).

**Promise broken.** promises.md 10: a revoked key is refused "within 20 s for each step".

**Cause.** A node holds one entry of each firm, and peers compare only serials.

**A way to fix it.** Not tried. Breaking the tie is not enough, since both may revoke something. A node could keep and pass on a rival that revokes a key in use, and go by the revocations of both. The digest would have to cover those.
