# 6051. After `relay ledger waive --old-keys`, a repeat of a very old order pays again

- State: open
- Class: A
- Takes: keys that an earlier release lost, the loss of the first volumes, and the operator's word
- Found by: a review (K5)
- Tests: `TestAKeyPaysOnceThoughTheOperatorWaivesOldKeys`

**How it shows.** An earlier release could lose a ledger's oldest keys, so the ledger looks for them in its first volumes. If those are gone, it refuses unknown keys with no time until [the waiver](../../docs/guides/archive.md#what-an-earlier-release-left). In the test the ledger's first transfer is then repeated, and pays again.

**Cause.** No record of those keys is left, and the waiver opens every account to them.

**What to try.** Go on refusing such keys for the accounts that existed in the lost volumes' time, and let each holder waive its own, or give the keys that it has used. Accounts that were opened later need no waiver.
