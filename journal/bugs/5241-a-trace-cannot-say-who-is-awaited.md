# 5241. A trace cannot say whether the receiver or the notaries are awaited

- State: open
- Class: E
- Family: tools
- Takes: a pending payment whose hops are all locked
- Found by: an independent trial (G24)
- Tests: `TestATraceSaysWhetherTheReceiverOrTheNotariesAreAwaited`

**How it showed.** The guide for support says that a trace tells what a payment waits for. The receiver had signed, and the notaries were down. Since [bug 5240](5240-a-signed-payment-is-said-to-await-its-receiver.md) the trace names both, but it is the same as for a receiver who has yet to sign.

**Cause.** A trace asks only the hops' ledgers, and none of them knows of a signature before the verdict.

**The fix that we would try.** Have a trace ask the receiver's wallet too, which needs a new message.
