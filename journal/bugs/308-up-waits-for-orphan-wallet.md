# 308. `relay up` never becomes ready, and does not say why, if a ledger was removed without its wallet

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the fix of bug 305
- Tests: `TestANetworkStartsAfterALedgerHasLeftWithoutItsWallet`

**How it showed.** After `relay directory remove C`, without `C/wallet`, `relay up` was still waiting after 130 s. The other nodes run and pay, and `relay status` hides the stuck wallet.

**Cause.** `Network.Nodes` leaves out the ledger's replicas, but starts its wallet, which can never catch up. `WaitReady` waits for that wallet.

**The fix.** `WaitReady` does not wait for the wallet of a ledger that has left, and says that it will never be ready. The wallet is still started, since the others wait to hear from every wallet in the directory.

**What it costs.** Nothing.

**The tests.** The test, on real processes, timed out in every run without the fix, and passed 3 runs of 3 with it.
