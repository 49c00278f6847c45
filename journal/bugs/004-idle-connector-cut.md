# 4. One cut link between an idle connector and a ledger's leader costs the connector a universal payment

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestOneCutLinkDoesNotRobAnIdleConnector`, `TestAConnectorIsFoundWheneverItsLinkIsCut`, `TestAConnectorIsFoundAfterItsLinkEndedOverAnEcho`, `TestALinkThatEndsInACutIsGoneRoundAtOnce`, `TestAPeerThatHasGoneIsNotSoughtForEver`

**How it showed.** Two receivers accepted 100 ms apart. Between the two, packets began to be dropped between the connector and the outgoing ledger's leader.
The connector never heard that the second escrow had executed, and its incoming one expired. Nothing was loaded, and both followers could have relayed. That broke promise 2.

**Cause.** A node searched for another route only when a ping went unanswered. A message that closely followed a ping got its own only a second later, and the link's watchdog ended the silent link before that.
The end of the link then cancelled the ping. The leader dropped the connector's stream with the link, and the cut kept that from the connector, which was only listening.
The same followed if the unacknowledged message was one that never has a ping, such as the `Echo` by which a leader measures delays.

**The fix.** In `node/path.go`, the end of a link starts a search at once, whatever was in the link. A peer to which the core has nothing more to send is sought three times.
The direct route is given 600 ms more only if a dial has been refused, which is the sign of a restart and not of a cut.

The simulator's links had no watchdog, so no seed could show this. They have one now.

**What it costs.** When a caller or a replica goes away, each peer that had a link with it sends up to three rounds of `Seek`. No format changes. Speed was not measured.

**The tests.** The test on real sockets has moved, as it was, to `lab/attacks`. Without the fix the second payment was refunded, and the connector "paid the receiver 2000, and was itself paid only 1002".
With it, the payment was paid 1.1 to 1.2 s after the cut, in five runs of five. In the simulator, without the fix, the connector loses money if the two acceptances are 50 to 350 ms apart, and when the link ends over an echo. With it, it loses none.
