# 2596. An order with a receiver's name waits, and then pays the next holder of the receiver's account

- State: fixed
- Class: A
- Takes: a connector that is down while the account changes hands
- Found by: a review
- Tests: `TestAnOrderThatWaitedDoesNotPayItsReceiversNextHolder`

**How it showed.** An order for Ada Obi passed its check of the name, and waited for its connector. Her account was closed and reopened, and the order then paid Brian Otieno.

**Cause.** The name was checked once, and the order could lock up to an hour later.

**The fix.** At first the sender checked the name again before an attempt, unless it had passed within 10 s. That left [bug 2841](2841-a-named-payment-reaches-the-next-holder.md), whose fix replaced it: the receiver's wallet checks the name when the payment arrives.

**Cost.** See that page. An order with no name pays whoever holds the address.
