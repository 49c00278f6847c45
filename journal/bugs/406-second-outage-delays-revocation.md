# 406. Thousands of large two-faced firms delay a revocation across a link that has ended twice in three minutes

- State: open
- Class: C
- Takes: a hostile member
- Found by: a developer of the directory
- Tests: `TestASecondNewLinkSoonAfterCarriesEveryEntryToo`

**How it shows.** This is what remains of [bug 231](231-large-two-faced-firms.md). The keeper admits thousands of firms with the largest entries, which two nodes disagree about. Their link comes up, and soon ends again.
A revocation that is made while it is down then waits for its page's turn on the next link, which can take minutes. Any other peer that agrees with the node would bring it at once.

**Promise broken.** promises.md 10: "within 20 s for each step".

**Cause.** The first link has spent the allowance on the same disputed entries. Without an allowance, any member could draw the whole directory from a node every few seconds.

**A way to fix it.** Not tried. A node could remember across links how far a peer has confirmed its offers, and begin with what it has taken since. That needs a new message.
