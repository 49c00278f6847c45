# 209. A starved wallet tells quiet customers that it is `busy`, and not only those that send a lot

- State: open
- Class: E
- Takes: plain use
- Found by: a tester of the promises
- Tests: `TestAStarvedWalletDoesNotTellAQuietCustomerThatItIsBusy`

**How it shows.** On a starved machine, a wallet refuses the orders of any batch that its core has not come to in 0.5 s. `lab/check/ordeal.py --seed 9218 --rate 200 --seconds 50 --blackout --only squeeze cut partial kill dark` failed `busy_only_for_the_busy` for 1,026 orders, and `peak.py --seed 11004` for 102. Nothing is recorded, and no money is at risk.

**Promise broken.** wallet.md: whoever floods is slowed or told `busy`, and nobody else is. An overloaded wallet may refuse new payments, but should begin with those who overload it.

**Cause.** The fix of [bug 64](064-accept-answered-before-sent.md) sheds a batch so that it does not hold up its caller's next acceptances. We kept that fix, because a timely acceptance that is refunded is worse.

**A way to fix it.** None has been built. Each of these has a flaw:

- *Answer a batch once it is queued.* Only the core can find a reused key or an unknown account, so the caller would be told that an order was taken, and never hear of it again.
- *Take the quietest customers' batches first.* The wait is for the end of a round, and not behind other batches.
- *Shed only for a token that has offers waiting.* That would pass the test, but a provider's one token nearly always has some, and an offer can come while the call waits.

The likeliest is to have a provider send acceptances in calls of their own, which never wait for orders, and then to stop shedding.
