# 209. A starved wallet tells quiet customers that it is `busy`, and not only those that send a lot

- State: open
- Class: E
- Takes: plain use
- Found by: a tester of the promises
- Tests: `TestAStarvedWalletNeverTellsAQuietCustomerThatItIsBusy`

**How it shows.** On a starved machine, a wallet refuses the orders of any batch that its core has not come to in 0.5 s. `lab/check/ordeal.py --seed 9218 --rate 200 --seconds 50 --blackout --only squeeze cut partial kill dark` failed `busy_only_for_the_busy` for 1,026 orders, and `peak.py --seed 11004` for 102. Nothing is recorded, and no money is at risk.

**Promise broken.** wallet.md: whoever floods is slowed or told `busy`, and nobody else is. An overloaded wallet may refuse new payments, but should begin with those who overload it.

**Cause.** The fix of [bug 64](064-accept-answered-before-sent.md) sheds a batch so that it does not hold up its caller's next acceptances. We kept that fix, because a timely acceptance that is refunded is worse.

**What has been mended.** A customer that uses its own token, has one batch of 20 orders at most, and has no offer waiting is no longer shed: it waits for the round. The wallet looks again every 0.5 s, in case an offer has come.
`TestAStarvedWalletDoesNotTellAQuietCustomerThatItIsBusy` failed without that, and passed 5 runs of 5 with it. The runs above were not repeated.

Later, any token's small batch came to be spared while no acceptance that it could hold up is pressing, which is while none of the token's offers is within 8 s of its deadline. It waits for up to 3.5 s.
Each sender has 20 places for such orders, out of 128, so a loud customer leaves room for a quiet one under the same token.
`TestAStarvedWalletDoesNotTellAQuietProviderOrReceiverThatItIsBusy` showed the bug until then, and passes now. `TestQuietOrdersDoNotHoldUpAPressingAcceptance` holds the limit.

**What that costs.** A caller that sends one batch at a time may send an acceptance 3 s later than before, with some 8 s still left. The core does more orders, which automatic acceptances wait for ([bug 454](454-starved-automatic-receiver.md)).
With 1,024 places, and 400 orders a second in small batches, their median wait was 0.9 s against 0.6 s, and 4 of 144 were refunded against none (one run each). That is why there are only 128. No format changed.

**What is left.** A quiet order is still shed while its token has an offer within 8 s of its deadline, or when the round lasts over 3.5 s. A provider whose payments have short deadlines nearly always has such an offer.
So **`ordeal.py` fails as before:** with `--seed 13141 --rate 200 --seconds 40 --blackout --only squeeze kill`, for 192 orders before the change and 239 after it (with 1,024 places).

**A way to fix that.** The wallet cannot tell whether a caller is waiting. None of these has been built, since each has a flaw:

- *Answer a batch once it is queued.* Only the core can find a reused key or an unknown account, so the caller would be told that an order was taken, and never hear of it again.
- *Take the quietest customers' batches first.* The wait is for the end of a round, and not behind other batches.
- *Spare a token that goes on making other calls.* Several workers can share a token, and each send one batch at a time. One's calls would keep another's acceptances waiting, which is bug 64 again.

The likeliest is to have a provider send acceptances in calls of their own, which never wait for orders, and then to stop shedding.
