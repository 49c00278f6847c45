# 209. A starved wallet tells quiet customers that it is `busy`, and not only those that send a lot

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the promises
- Tests: `TestAStarvedWalletNeverTellsAQuietCustomerThatItIsBusy`, `TestWaitingOrdersDoNotHoldUpAnAcceptance`, `TestTheLastPlacesAreForQuietAccounts`

**How it shows.** On a starved machine, a wallet refuses the orders of any batch that its core has not come to in 0.5 s. `lab/check/ordeal.py --seed 9218 --rate 200 --seconds 50 --blackout --only squeeze cut partial kill dark` failed `busy_only_for_the_busy` for 1,026 orders, and `peak.py --seed 11004` for 102. Nothing is recorded, and no money is at risk.

**Promise broken.** wallet.md: whoever floods is slowed or told `busy`, and nobody else is. An overloaded wallet may refuse new payments, but should begin with those who overload it.

**Cause.** The fix of [bug 64](064-accept-answered-before-sent.md) shed a batch so that it did not hold up its caller's next acceptances. Two rounds of exceptions for quiet callers followed, but a wallet cannot tell whether a caller is waiting.

**The fix.** The shedding is gone, with its exceptions. A batch is now answered only when its ledger has saved it, so shedding no longer bounded a caller's wait. The guide says to send acceptances without waiting for orders, and in the wallet they wait for none.
[In overload](../overload.md) the gate refuses first the accounts that have most under way. A quiet one is refused only when quiet ones fill the queue, or when its order is in a provider's large batch that a swamped wallet cannot afford to read.
