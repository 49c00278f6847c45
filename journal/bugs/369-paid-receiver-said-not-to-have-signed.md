# 369. A sender is told that the receiver never signed, though it signed and was paid

- State: fixed
- Class: B
- Takes: a rare fault
- Found by: a tester of the clients
- Tests: `TestStories`

**How it showed.** A universal payment's connector was killed once the offer was there. The receiver accepted 1 s later, and was paid at the connector's expense. The sender got `refunded` and `deadline_passed`, "the deadline passed without the receiver's signature", and the connector was not avoided. A sender that believes that pays again. It showed in 2 runs of 2 on real processes.

**Cause.** Once the receiver's wallet says that an offer has arrived, the sender's stops asking the ledgers after it. A refund after the deadline was then put down to the receiver without another look.

**The fix.** Before it ends such an order the wallet asks the last ledger. If the receiver was paid, it finds the connector that did not claim, and answers `stalled`. The words of both failures now claim only what is known, since a ledger may not answer.

**What it costs.** A universal order that nobody accepted ends one round trip later, or about a second later if the last ledger is silent or the receiver was paid.

**The tests.** The last story in `lab/sim/testdata/losses.txt` shows it. The tester's script was rerun, and named the connector 3 times in 3.
Two older stories there showed it too, once the fix of bug 52 had added a commit before each offer. That change made their receiver 50 ms quicker so that they passed, which hid this bug and should not have been done. Their timing is restored, and they fail without the fix.
