# 470. Thousands of large two-faced firms delay a revocation if two links in a row end while it is being offered

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: a developer of the directory
- Tests: `TestALinkThatFollowsTwoShortOnesCarriesEveryChange`, `TestARevocationCrossesHoweverManyLinksHaveLostIt`, `TestConfirmingPagesDrawsEachChangeOnlyTwiceMore`

**How it showed.** This is what remained of [bug 406](406-second-outage-delays-revocation.md). Two nodes disagree about thousands of large firms, and have spent their allowance on those in the last three minutes.
A revocation is made while their link is down. The next two links each carry the peer's list, and end before the revocation has arrived. On the third it waited for its page's turn. Any other peer that agrees with the node would have brought it at once.

**Promise broken.** promises.md 10: "within 20 s for each step".

**Cause.** A node could not tell a peer that lost what it was sent from one that pretends to, so it sent a change for nothing only twice.

**The fix** (directory/sweep.go). A peer that lacks more than it can be sent at once is also sent those firms in the order in which they changed, and confirms each page. The node remembers how far it has confirmed, and goes on from there on any later link.
So a link that ends costs nothing, and entries that the peer has refused are no longer ahead of the revocation. Each confirmation pays for two pages, and none can be given twice, so pretending gains little.
To send first the firms whose marks of revocation differ would not have done: hostile firms can revoke keys too.

**What it costs.** Two new messages, `PageSent` and `PageHeard`, which appear only between nodes that differ by thousands of firms or that have spent an allowance. A member can draw each change twice more, and an honest node that is far behind may be sent it twice.
An earlier release answers `Unknown`, and keeps this bug until it is upgraded. Hostile changes that the peer has never confirmed still go before a later revocation. The largest directory takes some 20 round trips.
A peer that confirms a revocation and then forgets it is [bug 583](583-confirmed-and-forgotten.md).

**The tests.** The first is the case that showed the bug, whose peer now confirms pages on its last link. The second has two real cores, and a real revocation that two or seven links lose. Both fail without the sweep.
The third bounds what confirming draws. None uses real links.
