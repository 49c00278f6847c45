# 231. Thousands of large two-faced firms delay a revocation that was made while a link was down

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: a developer of the directory
- Tests: `TestThousandsOfLargeTwoFacedFirmsHoldUpNoRevocation`, `TestANewLinkCarriesEveryEntryOnceAndReconnectingDrawsLittleMore`

**How it showed.** This is what remained of [bug 85](085-two-faced-firms-delay-revocation.md). The keeper admits 4,000 firms, each with the largest entry, and each tells two nodes different things. Another firm revokes a key while those two have no link. In the unit test, the revocation had not crossed their next link after five minutes. One that is made while the link is up crosses at once, and any other peer that agrees with the node would bring it too.

**Promise broken.** promises.md 10: "within 20 s for each step".

**Cause.** The sender cannot tell which of the entries that a peer lacks it will refuse. It sends as many as the peer's allowance pays for, and the pages take turns.

**The fix.** The first time that a peer shows its list on a link, it is sent all that it lacks, within 9 s. A second allowance pays for that, which repeats cannot use up.
To have the receiver ask by name would not have been enough: it cannot know that it will refuse an entry until it has seen it.
The allowance takes up to three minutes to fill again, and a link that ends within that time is [bug 406](406-second-outage-delays-revocation.md).

**What it costs.** A member that keeps reconnecting can draw twice as much of the directory as before, and five times as much at first. No format changes.

**The tests.** The first is the case that showed the bug, and now passes. The second has the largest directory cross in 10 s, and bounds what reconnecting draws. Neither uses real links.
