# 406. Thousands of large two-faced firms delay a revocation across a link that has ended twice in three minutes

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: a developer of the directory
- Tests: `TestASecondNewLinkSoonAfterCarriesEveryEntryToo`

**How it showed.** This was what remained of [bug 231](231-large-two-faced-firms.md). The keeper admits thousands of firms with the largest entries, which two nodes disagree about. Their link comes up, and soon ends again.
A revocation that was made while it was down then waited for its page's turn on the next link, which could take minutes.

**Promise broken.** promises.md 10: "within 20 s for each step".

**Cause.** The first link had spent the allowance on the same disputed entries. Without an allowance, any member could draw the whole directory from a node every few seconds.

**The fix.** A node numbers the changes that it takes, and remembers how far it had come at its first offer on a peer's last two links. What has changed since the earlier of those goes first, and no allowance pays for it.
So a revocation crosses however often the link has ended before, and even if the first link after it ends early. Two such links in a row are [bug 470](470-two-short-links-delay-revocation.md).

**What it costs.** A member that keeps reconnecting can draw each change twice more. No format changes.

**The tests.** The test used to ask for entries that had not changed since the first link carried them, which no revocation could be. It now changes every entry while the link is down, and fails without the fix. It uses no real links.
