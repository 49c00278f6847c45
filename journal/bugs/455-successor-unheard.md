# 455. A hung node's successor on another machine gets no answers, and a connector loses money

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 368
- Tests: `TestASuccessorsCallEndsTheLinkThatWeDialledToAHungProcess`

**How it showed.** A connector was frozen, and started on another machine 1 s later with the same key, and its host name was pointed there. It never caught up, and lost a payment of 50,000, in 3 runs of 3 on real processes. A moved notary or replica never became ready.
The loss was new with the fix of [bug 368](368-undialable-peer.md). The rest was older, and is what the fix of bug 371 had left.

**Cause.** A peer's new connection ended only one that the peer had dialled. One that we had dialled stayed, since the two might have crossed. So every answer went to the hung process, whose kernel took it.
Before 368's fix a restart mostly left a connection each way, which hid this.

**The fix.** Each process already makes its own certificate, with a random serial number. A caller whose certificate differs from that of our own connection is another process, and ends the link.

**What it costs.** If dials cross just as a node renews its certificate, that link is made twice. A connector in another language that keeps one certificate for all its processes does not gain from this.

**The tests.** The test fails without the fix. Four of the tester's cases were rerun once each, for a connector, a notary and a replica, and so was bug 368's. All held.
