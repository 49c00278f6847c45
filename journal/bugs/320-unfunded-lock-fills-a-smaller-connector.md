# 320. With no money of its own, a wallet locks more than a quarter of a small connector's account, by way of a large one

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a developer of the connector
- Tests: `TestAWalletWithNoMoneyLocksNoMoreThanAQuarterOfASmallerConnectors`

**How it showed.** This was what remained of [bug 106](106-one-lock-funds-a-route.md). A wallet sends a large connector one `Lock`, within its allowance there, and never funds it. The early escrow pays a small connector, which forwards it. In the test that locked 11,996 of its 37,000.

**Cause.** A connector cannot tell whether anything backs the escrow that pays it.

**The fix.** It no longer takes another connector's escrow as proof, if the terms need consents. One origin's such forwards and its unbacked escrows may together hold a quarter of an account.
A forward beyond that is refused as `key_reused`. Wallets already answer that by trying again without consents, and penalize nobody for it. An escrow whose terms need none cannot have been locked early, so no payment is shut out.

**What it costs.** Only payments that lock in parallel are affected, and so only networks with slow commits. When a wallet's honest ones would hold more than a quarter of an account after the first, one is refunded and sent again hop by hop.
That takes a second attempt's time, which a very short deadline may not have. The wallet then asks those connectors for no consents to that ledger for a while. A customer with enough money can bring that about for its wallet.
To have each connector tell the next when its escrow is backed would avoid this, but needs links between connectors. No format changes.

**The tests.** The test is the case that showed the bug, unchanged. The story `unproven.txt` shows the honest payment's two attempts. Both run in the simulator, and the cost was not measured on real processes.
