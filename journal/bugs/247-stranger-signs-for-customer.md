# 247. With Open Payments on, a stranger can have a wallet sign for a payment to a customer who has turned auto-accept off

- State: fixed
- Class: C
- Takes: a hostile stranger
- Found by: a tester of the clients
- Tests: `TestAStrangersBillDoesNotSignForACustomerWhoChoseToBeAsked`, `TestACustomerWhoChoseToBeAskedAnswersAStrangersBillItself`, `TestABillThatItsHolderAllowedIsPaidUnasked`

**How it showed.** A customer turned auto-accept off. A stranger made a bill on that account, which needs no consent, and paid it. The wallet signed for the payment at once, although nobody is to be paid without accepting.

**Cause.** `answer` accepted whatever fitted a bill, whoever had made the bill.

**The fix.** An offer that fits is accepted unasked only if the account accepted automatically when the offer came, or the bill was made by the account's own wallet address, or under a grant with its holder's consent. Any other waits for the holder, like an ordinary offer. One that does not fit is still declined at once.

**What it costs.** An outside application that bills for a customer with auto-accept off needs that customer's consent, or its answer to each offer. A stored bill had one more field, `Allowed`, until the fix of bug 297. Bills from an earlier release lack it, and count as made without consent.

**The tests.** Without the fix the first test's payment was paid; with it, it waits. The other two check that the holder can still accept, and that a bill with consent is paid unasked. `TestOffersToAnIncomingPayment` relied on the bug: B:8 billed for B:2, whose auto-accept was off. Its application is now B:2's own, and its checks are the same. In a rerun with real processes, the stranger's payment was refunded.
