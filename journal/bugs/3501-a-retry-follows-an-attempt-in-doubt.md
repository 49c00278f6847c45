# 3501. A receiver is paid twice if an attempt is listed as `in_doubt` and the next one pays

- State: fixed
- Class: A
- Takes: a restore of the receiver's ledger that loses a universal payment and its signature, with time left for another attempt, and an operator that settles the break
- Found by: an independent trial
- Tests: `TestNoFurtherAttemptFollowsOneThatIsListedInDoubt`

**How it showed.** In 3 of 36 simulated cases the origin tried again, and that attempt paid under another payment ID. The operator looked up the listed ID, found that its customer had been told `paid`, and had the suspense account pay too. The retry could also come after the operator had looked.

**Cause.** The origin took an empty slot on the restored ledger to show that the receiver was unpaid, while listing that same slot as in doubt.

**The fix.** No attempt follows one that outlasted a restore of its last ledger, if that ledger has lost the hop. The order ends as `refunded` with the code `stalled`, which says that the receiver may have been paid.
It costs such an order its retries. To keep them, the origin would have to take the break back, and the ledger to refuse its settling while the order was under way.
