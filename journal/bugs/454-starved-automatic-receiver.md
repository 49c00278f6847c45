# 454. A starved wallet comes too late to some payments that it would accept automatically, and they are refunded

- State: open
- Class: E
- Takes: overload
- Found by: a tester of the promises
- Tests: `lab/check/ordeal.py --seed 13141 --rate 200 --seconds 40 --blackout --only squeeze kill`

**How it shows.** With 37 nodes on one processor, 3 and 5 payments in two runs broke the rule `standing_consent`. Each had every hop locked 2 to 5 s before its deadline, for an account that accepts automatically, and was refunded in full. Nothing had been signed. The rule held in every run with enough processors.

**Promise broken.** None word for word, since a payment may always be refunded. But the API says that such an account accepts each offer.

**Cause.** By reading only: such an acceptance is signed when the wallet's core comes to the escrow, and its events were then up to 13 s behind. A customer's own acceptance no longer waits for the core, since [bug 270](270-a-universal-acceptance-waits-for-a-long-round.md).

**A way to fix it.** Not tried. The wallet would have to admit less of its own customers' orders while incoming escrows wait, or say so to senders' wallets.
