# 2855. A node of release 4ac16274 erases the only copy of a wallet's lost key

- State: fixed
- Class: A
- Takes: a wallet's `keygen --replace`, and a start or takeover by a node of that release
- Found by: an independent trial
- Tests: `TestTheKeyringOfAnEarlierReleaseErasesNoKeepsake`

**How it showed.** The senders, memos and party data of earlier payments were gone for good, and returns got `no_original`.

**Cause.** The fix of [2687](2687-senders-go-with-a-lost-key.md) put the sealed keys in the keyring. We had seen that the earlier release reads past them, and missed that it rewrites any keyring which differs from its own.

**The fix.** They are in an ordinary row, which that release keeps. It is written with the keyring, so a wallet with no rows still writes nothing.

**Cost.** One more row for each wallet.
