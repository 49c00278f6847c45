# 454. A starved wallet comes too late to some payments that it would accept automatically, and they are refunded

- State: open
- Class: B
- Takes: overload
- Found by: a tester of the promises
- Tests: `TestAStarvedWalletPutsAutomaticAcceptancesAheadOfOrders`

**How it shows.** With 37 nodes on one processor (`lab/check/ordeal.py --seed 13141 --rate 200 --seconds 40 --blackout --only squeeze kill`), 3 and 5 payments in two runs broke the rule `standing_consent`. Each had every hop locked 2 to 5 s before its deadline, for an account that accepts automatically, and was refunded in full. Nothing had been signed. The rule held in every run with enough processors.
It held in two later runs of that command too. The test shows it on a wallet that has 1.5% of a processor and is sent 200 orders a second, with payments that have 2.5 s.

**Promise broken.** None word for word, since a payment may always be refunded. But the API says that such an account accepts each offer.

**Cause.** Such an acceptance is signed when the wallet's core comes to the escrow, and its events were then up to 13 s behind. A customer's own acceptance no longer waits for the core, since [bug 270](270-a-universal-acceptance-waits-for-a-long-round.md).

Traces showed that the wait is mostly for the CPU, and not in a queue. Rounds lasted 0.2 to 1.8 s, and an acceptance needs one to see the escrow and often more, for consents or for the account's choice.
In a run of `ordeal.py`, the ledger's news was left waiting at the end of only 25 rounds, in all five wallets. The API's handlers take in orders on the same thread, outside the core's turns.

**What was tried.** Neither trial ended it, and neither was kept. Each figure is one run of some 145 payments that were locked 2 s or more before their deadlines, so small differences mean nothing.

| Trial | Refunded, beside 200 single orders a second | Beside 400 a second in batches of ten | The longest wait of one that was paid |
|---|---|---|---|
| None | 6 | 4 | 2.5 s |
| The ledger's leader is favoured in each round, as at a connector | 5 | 0 | 2.6 s |
| That, and all others' turns end after 100 ms by the clock | 4 | 0 | 2.4 s |

**A way to fix it.** Not tried: refuse orders before reading them while incoming escrows are late. That would tell more quiet customers `busy`, which is [bug 209](209-starved-wallet-sheds-quiet-customers.md).

There has been no time for a further attempt.

**With credits.** Its test still fails, with 3 of 145 refunded. Single orders are still read before they are refused.

**At the last check.** It is not shown to be closed. Its test passed once with none of 148 refunded, but the slowest took 2.1 s of its 2.5, and nothing was changed for it. Two more passes prove nothing: run at a niceness of 10, the test does not starve the wallet.
