# 231. Thousands of large two-faced firms delay a revocation that was made while a link was down

- State: open
- Class: C
- Takes: a hostile member
- Found by: a developer of the directory
- Tests: `TestThousandsOfLargeTwoFacedFirmsHoldUpNoRevocation`

**How it shows.** This is what remains of [bug 85](085-two-faced-firms-delay-revocation.md). The keeper admits 4,000 firms, each with the largest entry, and each tells two nodes different things. Another firm revokes a key while those two have no link. In the unit test, the revocation had not crossed their next link after five minutes. One that is made while the link is up crosses at once, and any other peer that agrees with the node would bring it too.

**Promise broken.** promises.md 10: "within 20 s for each step".

**Cause.** The sender cannot tell which of the entries that a peer lacks it will refuse. It sends as many as the peer's allowance pays for, and the pages take turns.

**What was tried.** Sending every page that the allowance pays for mends 1,000 ordinary firms, and not this. Without the allowance, any member could draw the whole directory from a node every 10 s.

**A way to fix it.** Have the receiver ask by name for what it wants from the sender's list, leaving out the serials that it has refused. That needs a new message.
