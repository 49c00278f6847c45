# 580. Any program that listens where a silent peer's name now leads is taken for its successor

- State: fixed
- Class: A
- Takes: an operator's act and ordinary faults
- Found by: a reader of the fix of bug 459
- Tests: `TestAnotherProgramOnThePortIsNotTakenForTheSuccessor`

**How it showed.** A peer pauses while its name leads to a machine at which something else has the port: a proxy with nothing behind it, say, or another member. The dialler ends its link, and can make no other.
That is the harm of [bug 459](459-name-moved-early.md), where it cost a connector its claim. It was shown here with real sockets, but not with a payment.

**Cause.** The probe only opened a TCP connection.

**The fix.** The probe is a handshake, in which the answerer must prove the peer's key. It is broken off before the dialler shows its own, so the successor sees no link come and go.
TLS checks the answerer's signature only after it has shown us the certificate, so the probe waits for that too. So does a dial, before it refuses to give way to the peer's own call.

**What it costs.** Up to two handshakes a second, while a peer is silent and its name leads elsewhere. No format changes.

**The tests.** The test has a program that hangs up, another member, and a stranger with a copy of the peer's certificate. Each ended the link without the fix.
The test of bugs 458 and 459 had a bare listener for its successor. It now has a real one, which the next message must reach.
