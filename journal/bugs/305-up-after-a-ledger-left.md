# 305. `relay up` cannot start a network once a ledger has left it

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the fix of bug 263
- Tests: `TestANetworkStartsAfterALedgerHasLeft`

**How it showed.** After `relay directory remove C C/wallet`, `relay up` ended because the replica C/0 would not start. With that mended, `relay status` panicked on the missing wallet.

**Cause.** The fix of [bug 263](263-up-after-a-firm-left.md) left out nodes that are no longer members. The replicas of a ledger that has left stay members, with no key or address.

**The fix.** Those are left out too. `relay status` leaves out such a ledger, and allows for one with no wallet.

**What it costs.** Nothing.

**The tests.** The test runs the commands that first showed it, on a smaller network. It failed without the fix, and passes with it.
