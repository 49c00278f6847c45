# 583. Thousands of large two-faced firms delay a revocation to a node that has had it and lost it, just after several outages

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: a developer of the directory
- Tests: `TestARevocationCrossesAgainToAPeerThatHasForgottenIt`, `TestAPeerThatAlwaysSaysItHasStartedAgainIsSeldomBelieved`

**How it showed.** This is what remains of [bug 470](470-two-short-links-delay-revocation.md). Two nodes disagree about thousands of large firms, and have spent their allowance on those in the last three minutes.
Two links lose a revocation, and the third brings it. The node that took it then crashes before it has stored it, or is restored from a backup. On the fourth link the revocation waits for its page's turn. Any other peer that agrees with the node would bring it at once.

**Promise broken.** promises.md 10: "within 20 s for each step".

**Cause.** A page that a peer has confirmed is sent again only from an allowance. A node cannot tell a peer that has forgotten from one that wants the whole directory again.

**The fix.** A process that has confirmed no page to a peer says so before each list, as `PageHeard` for page 0. The peer then forgets how far that node had confirmed, and sweeps from the beginning.
Confirmations pay for a sweep, so links that end cannot use this up, as they do the allowances. A crash and a restore from a backup are the same to it.

**Its bound.** Anybody can say that it has started again, and so draw the whole directory. A peer is believed five times at once, and then once in three minutes. What it says beyond that is remembered until its turn.
So under the same attack, a node that starts a sixth time within three minutes, and has again lost the revocation, waits up to three minutes. A node that confirmed a page only once it had stored it would not, but its sweep would then go at the pace of its disk.

**What was weighed and left.** To send the latest page of changes on each new link would pass the test and mend nothing, since 64 later hostile changes push the revocation off that page.
To begin the sweep again on each link would let a peer draw the whole directory as often as it reconnects, which `TestConfirmingPagesDrawsEachChangeOnlyTwiceMore` forbids.
