# 863. A node cannot dial a peer that does not ask for its certificate, though the protocol allows that

- State: fixed
- Class: E
- Takes: plain use, with a node of another implementation
- Found by: a tester of the old record
- Tests: `TestAPeerThatDoesNotAskWhoCallsIsReached`, `TestAnotherProgramOnThePortIsNotTakenForTheSuccessor`

**How it showed.** `lab/check/run.py --tap` answers wallets with a connector's key, from Python, whose TLS cannot ask for a certificate that it does not know. Every dial ended with "it has not asked who we are", and no payment crossed a connector.
The connector in Python has the same limit. Its test still passed, since it dials every wallet and replica that it knew at its start.

**Promise broken.** P71: the protocol's page is enough to write a connector. It says that our nodes "do not mind if they are not asked" for their own certificate.

**Cause.** The fix of [bug 580](580-stranger-taken-for-successor.md) waits for the answerer to prove its key before it goes on. It took the request for our certificate as the sign of that, and refused a handshake that had none.

**The fix.** A finished handshake is as good a proof, so the dial or the probe then goes on. We have shown nothing that could be passed to a third member.

**What it costs.** Such a peer sees a probe as a connection that ends at once. Our own nodes always ask, so nothing changes between them.

**The tests.** The first fails without the fix. The second has a new case: a stranger with a copy of the peer's certificate, who does not ask either, is still not taken for the peer.
