# 308. `relay up` never becomes ready, and does not say why, if a ledger was removed without its wallet

- State: open
- Class: E
- Takes: an operator's act
- Found by: a tester of the fix of bug 305
- Tests: `TestANetworkStartsAfterALedgerHasLeftWithoutItsWallet`

**How it shows.** After `relay directory remove C`, without `C/wallet`, `relay up` was still waiting after 130 s. The other nodes run and pay, and `relay status` hides the stuck wallet.

**Cause.** `Network.Nodes` leaves out the ledger's replicas, but starts its wallet, which can never catch up. `WaitReady` waits for that wallet.

**A way to fix it.** Not tried. Leave out the wallet of a ledger that has left.
