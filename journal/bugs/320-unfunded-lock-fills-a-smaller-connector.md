# 320. With no money of its own, a wallet locks more than a quarter of a small connector's account, by way of a large one

- State: open
- Class: E
- Takes: a hostile member
- Found by: a developer of the connector
- Tests: `TestAWalletWithNoMoneyLocksNoMoreThanAQuarterOfASmallerConnectors`

**How it shows.** This is what remains of [bug 106](106-one-lock-funds-a-route.md). A wallet sends a large connector one `Lock`, within its allowance there, and never funds it. The early escrow pays a small connector, which forwards it. In the test that locks 11,996 of its 37,000.
The small connector's ordinary limits still hold, the wallet uses up its allowance at the large one, and all comes back within 40 s.

**Cause.** A connector cannot tell whether anything backs the escrow that pays it.

**Ways to fix it.** Neither was tried. It could hold every forward whose terms need consents to its origin's quarter. That would refuse honest payments, such as all those of a wallet that has one griefer among its customers. Or each connector could tell the next when its escrow is backed, which takes a new message.
