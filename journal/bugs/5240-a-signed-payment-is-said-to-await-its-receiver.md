# 5240. A payment is said to wait for a receiver who has signed, or has been paid

- State: fixed
- Class: B
- Takes: a pending payment whose notaries, connector or ledger is down
- Found by: an independent trial (G24)
- Tests: `TestAReceiverWhoHasSignedIsNotSaidToBeAwaited`, `TestAPageDoesNotSayThatAReceiverWhoHasSignedIsAwaited`

**How it showed.** The receiver signed at once, while two of four notaries were paused. `relay status` said that the receiver had until the deadline to sign. The console said that it was waiting for the receiver, and that without a signature all would come back. It said so even when the last hop had executed.

**Cause.** Both had one text for every locked payment.

**The fix.** Both go by the hops. If one has executed, they say that the receiver has signed and the rest is settling. If none has, they name all that the payment may be waiting for, since the sender's wallet cannot see a signature before that.

**Cost.** The text is longer, and still cannot say which of them it is. That is [bug 5241](5241-a-trace-cannot-say-who-is-awaited.md).

**Why it was missed.** The simulator, `lab/life`, `lab/check` and the audit judge states, and not the sentences about them.
