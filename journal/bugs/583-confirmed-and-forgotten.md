# 583. Thousands of large two-faced firms delay a revocation to a node that has had it and lost it, just after several outages

- State: open
- Class: C
- Takes: a hostile member
- Found by: a developer of the directory
- Tests: `TestARevocationCrossesAgainToAPeerThatHasForgottenIt`

**How it shows.** This is what remains of [bug 470](470-two-short-links-delay-revocation.md). Two nodes disagree about thousands of large firms, and have spent their allowance on those in the last three minutes.
Two links lose a revocation, and the third brings it. The node that took it then crashes before it has stored it, or is restored from a backup. On the fourth link the revocation waits for its page's turn. Any other peer that agrees with the node would bring it at once.

**Promise broken.** promises.md 10: "within 20 s for each step".

**Cause.** A page that a peer has confirmed is sent again only from an allowance. A node cannot tell a peer that has forgotten from one that wants the whole directory again.

**A way to fix it.** Not tried. A node could confirm a page only once it has stored what it took, which would leave only the backup. Or it could name its process, so that no allowance is spent on what that process has confirmed.

Two smaller changes were weighed, by reading only. To send the latest page of changes on each new link would pass the test and mend nothing, since 64 later hostile changes push the revocation off that page.
To begin the sweep again on each link would let a peer draw the whole directory as often as it reconnects, which `TestConfirmingPagesDrawsEachChangeOnlyTwiceMore` forbids. There was no time for more.
