# 203. `relay status` says that there is no such payment of an order that is under way, and is then paid

- State: fixed
- Class: B
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestATraceDoesNotDenyAnOrderThatIsUnderWay`

**How it showed.** An order waited its turn at a connector. `relay pay` gave up, and told its user to ask `relay status`, which answered `not_found` three times. The order was then paid.

**Promise broken.** An answer about a payment must be true. A user who believed this one, and paid again, paid twice.

**Cause.** `Sender.Trace` asked only the ledger, which does not have an order until it has stopped waiting.

**The fix.** If the ledger has no such payment and the wallet holds the order, a trace waits until that is saved, as a plain read always has.

**What it costs.** `relay status` waits, up to its timeout, for as long as the order does.

**The tests.** The test failed without the fix, and passes with it.
