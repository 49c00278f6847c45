# 470. Thousands of large two-faced firms delay a revocation if two links in a row end while it is being offered

- State: open
- Class: C
- Takes: a hostile member
- Found by: a developer of the directory
- Tests: `TestALinkThatFollowsTwoShortOnesCarriesEveryChange`

**How it shows.** This is what remains of [bug 406](406-second-outage-delays-revocation.md). Two nodes disagree about thousands of large firms, and have spent their allowance on those in the last three minutes.
A revocation is made while their link is down. The next two links each carry the peer's list, and end before the revocation has arrived. On the third it waits for its page's turn. Any other peer that agrees with the node would bring it at once.

**Promise broken.** promises.md 10: "within 20 s for each step".

**Cause.** A node cannot tell a peer that lost what it was sent from one that pretends to, so it sends a change for nothing only twice.

**A way to fix it.** Any bound on that leaves some number of short links. A peer could list the serials that it has seen and refused, so that the allowance is never spent on those. That was not tried.
