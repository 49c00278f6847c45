# 64. A busy wallet answers an accept "signed and sent" in good time, sends it late, and the payment is refunded

- State: open
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestAnAcceptanceThatIsAnsweredInGoodTimeIsPaid`, `TestAStarvedWalletPutsAcceptancesAheadOfOrders`

**Seen at ccfae1d** (real processes): "told "signed and sent" 2.398s before the deadline, and the payment was refunded", 2 of 2 runs, 16 s; with a starved process, "7 of 22 timely acceptances were not paid", 1 of 2 runs, 75 s.

**How it shows.** A receiver accepts over 2 s before the deadline, and is answered 200. The wallet's round goes on for seconds, and the signature leaves too late. The first test models that round; the second starves a real wallet that is taking orders. This is the bench's `timely_unpaid`.

**Promise broken.** openapi.yaml: 200 is "Signed and sent". promises.md 4, as `timely_unpaid` checks it.

**Cause.** `askAnyway` (api/core.go) answers inside the core's step, when `Decide` has only queued the answer. It is signed in `Wallet.Ready`, after the sender's work, and sent after that. `Strain.discount` (node/pace.go) charges a starved input 50 µs however long it took, so no clock bounds the round.

**A way to fix it.** Answer only once the signature has left, which makes the 200 true. To get it paid, let the handler sign and send without the core. That was tried for starved wallets: the first test passes, and the second left 0 of 40 unpaid, twice. The offer must keep one answer if a decline races it.
