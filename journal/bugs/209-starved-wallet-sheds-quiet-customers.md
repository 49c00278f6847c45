# 209. A starved wallet tells quiet customers that it is `busy`, and not only those that send a lot

- State: open
- Class: E
- Takes: plain use
- Found by: a tester of the promises
- Tests: `TestAStarvedWalletDoesNotTellAQuietProviderOrReceiverThatItIsBusy`

**How it shows.** On a starved machine, a wallet refuses the orders of any batch that its core has not come to in 0.5 s. `lab/check/ordeal.py --seed 9218 --rate 200 --seconds 50 --blackout --only squeeze cut partial kill dark` failed `busy_only_for_the_busy` for 1,026 orders, and `peak.py --seed 11004` for 102. Nothing is recorded, and no money is at risk.

**Promise broken.** wallet.md: whoever floods is slowed or told `busy`, and nobody else is. An overloaded wallet may refuse new payments, but should begin with those who overload it.

**Cause.** The fix of [bug 64](064-accept-answered-before-sent.md) sheds a batch so that it does not hold up its caller's next acceptances. We kept that fix, because a timely acceptance that is refunded is worse.

**What has been mended.** A customer that uses its own token, has one batch of 20 orders at most, and has no offer waiting is no longer shed: it waits for the round. The wallet looks again every 0.5 s, in case an offer has come.
`TestAStarvedWalletDoesNotTellAQuietCustomerThatItIsBusy` failed without that, and passed 5 runs of 5 with it. The runs above were not repeated.

**What is left.** Orders under the provider's token, and those of a customer with an offer waiting, are shed as before.

**A way to fix that.** None has been built. Each of these has a flaw:

- *Answer a batch once it is queued.* Only the core can find a reused key or an unknown account, so the caller would be told that an order was taken, and never hear of it again.
- *Take the quietest customers' batches first.* The wait is for the end of a round, and not behind other batches.
- *Spare the provider's token too while it has no offer waiting.* It nearly always has some.

The likeliest is to have a provider send acceptances in calls of their own, which never wait for orders, and then to stop shedding.
