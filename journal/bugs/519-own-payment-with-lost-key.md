# 519. A payment between one wallet's customers is missing from the receiver's history, if it has no record and its key has left the key file

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestAnUnrecordedPaymentBetweenOurCustomersIsListedThoughItsKeyIsLost`, `TestAStatementKeepsAnUnrecordedPaymentBetweenCustomersWhenItsKeyIsLost`

**How it showed.** One customer paid another of the same wallet, and no record was written, as under an earlier release. The key that sealed its letter is then lost. The receiver's history has no payment for that escrow. The test shows that much. That it is not listed as a transfer either is from reading `Wallet.ends`.

**Promise broken.** History lists each ended payment for good. Old keys are meant to stay in the file, but a payment from another wallet is at least shown as a transfer.

**Cause.** With no record and no letter there is no incoming view. A transfer is listed only if the escrow has no outgoing view, and this one has the sender's note.

**The fix.** If the letter does not open, the receiver's view is made from the sender's note, provided that its details have the digest in the escrow's terms (`notedLetter`). The payment is then recorded like any other.

**What it costs.** Nothing. A recorded payment between customers, whose key is lost, now keeps its memo too.

**The tests.** The second runs whole nodes in one process. It failed without the fix, and passes with it. The first had a note that could not be read, and now supplies the details that a real one has.
