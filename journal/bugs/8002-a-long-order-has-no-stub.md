# 8002. A restore cannot put back a payment whose order was long, and a repeat may pay again

- State: fixed
- Class: A
- Takes: an order of about 900 bytes with its quote and route, and a restore that loses its first hop
- Found by: a review (K5)
- Tests: `TestALongOrderIsPutBackFromItsLastHop`, `TestTheLongestOrderFitsInAStub`

**How it shows.** A universal order has a quote, a key of 128 bytes, a memo of 256, and accounts with names of 64. Two ledgers lose it. Its receiver stays paid, its sender is not charged, and its ledger stays shut. If the operator opens that, a repeat pays again, as in [7940](7940-an-untraced-payment-pays-again.md).

**Cause.** A stub could have 900 bytes, and a payment whose stub was longer went without one. A quote's ID alone may have 1,280.

**The fix.** A stub may have 3,584 bytes. With every field at its longest it has 3,410. The limit is checked before a command is logged, so no log replays otherwise.

**Not chosen.** A short stub with only the account and the key's digest would hold the key, but could not charge the sender or give the receipt.

**Cost.** An ordinary payment's stub is as it was. The largest escrow that a hostile wallet can make grows by 2.7 KB, from about 16. Pages and batches go by an escrow's size.

**Why it was missed.** The orders of the simulator, `lab/life` and `lab/check` are short. The tests that take stubs away treat that as a state of old payments, and did not ask which new ones reach it.
