# 2721. After a restore, a pooled account's next holder inherits the last one's history and keys

- State: fixed
- Class: B
- Takes: a backup that is taken while a pooled account is being closed, and a restore from it
- Found by: CI
- Tests: `TestABackupThatRecordsAPooledClosingHasAllOfIt`

**How it showed.** In [the test of a provider's life](../a-providers-life.md), a new holder's own token read the last holder's payments after a restore by the guide.

**Cause.** A pooled closing wrote its entry in the audit log first, and changed the holder afterwards. The backup fell between the two. The guide has a closing repeated only if the audit log lacks it, so it was not.

**The fix.** The entry comes last, as it does for a reopening. A backup that falls between the two now lacks it, and the closing is repeated. Nor can a closing that is refused at its last step leave an entry.

**Cost.** None: the same steps are taken in another order.
