# 106. With no money of its own, a wallet locks two thirds of a connector's account, where the limit is a quarter

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAWalletWithNoMoneyLocksNoMoreThanAQuarter`, `TestAWalletCannotHideAConnectorFromItsAllowance`, `TestALockCountsOnceForEachConnectorOfItsRoute`

**How it showed.** A wallet sent one `Lock` and never funded it. The early escrow paid a connector, which forwarded it as usual, and so on for five hops. One connector had 43,988 and 65,982 locked, of 100,000 on each ledger. All came back at the deadline, within 40 s.

**Cause.** The wallet's allowance was charged for the first escrow alone. The next connector takes a real incoming escrow as proof that the origin has locked money, and cannot tell that nothing backs it.

**The fix.** An early escrow now counts once for itself and once for each escrow that may follow it, which the number of letters in its route shows. So all that one `Lock` can cause stays within a quarter of the account that granted it. A `Lock` beyond that is let be, and the payment goes hop by hop.
A wallet could hide one connector by leaving out the receiver's letter, so a connector does not forward a payment that needs consents unless a letter is left for its payee.
All that does not protect a much smaller connector further on, which is [bug 320](320-unfunded-lock-fills-a-smaller-connector.md).

**What it costs.** Large payments on long routes go hop by hop sooner, and an early escrow that is backed late uses up its wallet's allowance as many times faster. No payment is refused for it. [Bug 105](105-one-payment-closes-corridor.md) has the runs of the sieges.

**The tests.** Without the fix both hostile routes locked more than a quarter. With it neither locks anything, and the control locks 21,998 as before. The first test is the case that first showed it, in the simulator. The second locked 21,996 of 37,000 until the last letter was required. The third checks that each length of route is locked early up to exactly its share.

Wallets ask for early locks only where commits are slow, and those of the sieges are not. So 1,500 atomic payments of three hops, a tenth of them declined, were also run on real processes with commits of 150 ms, once each:

| | Paid, of 1,350 | Locked within a commit of the hop before, of 3,000 | Median |
|---|---|---|---|
| ccfae1d | 1,350 | 2,939 | 335 ms |
| Before the fixes of bugs 103 to 107 | 1,350 | 2,935 | 491 ms |
| With them | 1,350 | 2,938 | 491 ms |

The extra commit was there before these fixes. Bug 52's fix shows an offer one commit later.
