# 209. A starved wallet tells quiet customers that it is `busy`, and not only those that send a lot

- State: open
- Class: E
- Takes: plain use
- Found by: a tester of the promises
- Tests: `lab/check/ordeal.py --seed 9218 --rate 200 --seconds 50 --blackout --only squeeze cut partial kill dark`

**How it shows.** On a starved machine, a wallet refuses the orders of any batch that its core has not come to in 0.5 s. That run failed `busy_only_for_the_busy` for 1,026 orders, and `peak.py --seed 11004` for 102. Nothing is recorded, and no money is at risk.

**Promise broken.** wallet.md: whoever floods is slowed or told `busy`, and nobody else is. An overloaded wallet may refuse new payments, but should begin with those who overload it.

**Cause.** The fix of [bug 64](064-accept-answered-before-sent.md) sheds a batch so that it does not hold up its caller's next acceptances. We kept that fix, because a timely acceptance that is refunded is worse.

**A way to fix it.** Not tried. Let a starved core take the batches of the quietest customers first, or answer a batch once it is queued.
