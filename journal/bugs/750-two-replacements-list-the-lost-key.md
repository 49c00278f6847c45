# 750. A revocation after two copies have replaced one replica lists its lost key, where the last release listed the successor

- State: open
- Class: C
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestARevocationAfterTwoReplacementsDoesNotListTheLostKey`

**How it shows.** From the main copy of the offline folder, replica A/a is replaced and the operator's key is revoked with `relay keys change --stolen`. From a backup, A/a is replaced again and A/b's key is revoked.
The backup is then shown the main copy's entry, and revokes A/b's key or the operator's once more. The entry lists the key of A/a's first, lost successor. The command warns that a lost key may be listed.
**This is a regression:** after the same commands, 7ff0a5e lists the second successor. It was shown with the real commands of both, and no node running.

`relay keys sign` refuses and names A/a, where 7ff0a5e lists the second successor. To run `relay keys change --stolen` on that successor instead leaves the lost key unlisted.

**Promise broken.** guides/keys.md: the entry that mends a fork has "the revocations of both and their successors".

**Cause.** Not traced. Probably A/a now counts as disputed, and since [bug 679](679-mending-locks-out-replicas.md) a revocation leaves another disputed node with the published entry's key.

**What was tried.** No fix has been tried. One must not lock out healthy replicas, as the first fix of [bug 670](670-other-node-ends-dispute.md) did.
