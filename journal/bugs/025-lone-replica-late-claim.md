# 25. Hundreds of hostile members make a connector's claim late at a ledger of one replica, and take its money

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestManyMembersKeepAClaimFromALoneReplica`

**Seen at ccfae1d** (real processes): "H to C on A: refunded, 6.2s after C to H on B"; on 4 cores, 5 of 7 runs failed with 600 members (the default), and 1 of 2 with MEMBERS=300; 80 s. **One pass proves nothing.** In the two that passed, the junk was answered 16,000 times, as in the control, and not 36,000: the link seems not to have been filled. Make the test fail when that happens.

**How it shows.** A thief has the connector fill its link to the incoming ledger with voids, while 600 members flood that ledger. It then claims the outgoing escrow at the last moment. The connector's claim is read after the expiry. Under the same flood with an empty link, it took 0.2 to 0.3 s.

**Promise broken.** promises.md 2: a ledger "reserves time for each claim, however many others send". The threat model lists this as a known gap.

**Cause.** A claim shares one ordered link with up to 4 MB of the connector's other commands, which the leader reads in turn among all members. `favourPayees` (reserved.go) helps little once the thief has parked its own escrows with the same expiry. The way round, `sendCopies` (ledgerclient/copies.go), needs a follower.

**A way to fix it.** Give pressing claims a connection of their own, which could also replace the followers' copies. Cheaper: keep only a few kB of other commands in a lone replica's link while a universal escrow is due. That costs throughput far away. Neither was tried.
