# 5280. A search by amount misses refunded payments to other ledgers

- State: open
- Class: B
- Takes: plain use of `relay history --least` or `--most`
- Found by: an independent trial (G28)
- Tests: `TestAFilterByAmountFindsARefundedPayment`

**How it showed.** 1,500 was locked for a payment to another ledger, and refunded. A search from 1,000 to 2,000 left it out, and a search for at most 5 listed it. A search by date or by counterparty finds it.

**Cause.** A refunded order is shown from the void that ends it, whose amount is 0 (`Reader.Event` in `wallet/slots`). `search.Size` takes that for an order that was never priced. The ledger sifts by the same amount, so the wallet does not even see the record.

**The fix that we would try.** Take the size from the first hop in the order's note. The ledger's sieve must then let every void through a filter by amount, also in the marks of old blocks, which makes such a search slower for an account with many failures.
