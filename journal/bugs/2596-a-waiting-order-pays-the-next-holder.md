# 2596. An order with a receiver's name waits, and then pays the next holder of the receiver's account

- State: fixed
- Class: A
- Takes: a connector that is down while the account changes hands
- Found by: a review
- Tests: `TestAnOrderThatWaitedDoesNotPayItsReceiversNextHolder`

**How it showed.** An order for Ada Obi passed its check of the name, and waited for its connector. Her account was closed and reopened, and the order then paid Brian Otieno.

**Cause.** The name was checked once, and the order could lock up to an hour later.

**The fix.** It is checked again before an attempt, unless it passed within the last 10 s.

**Cost.** One more question for an order with a name that has waited. A check of a name never binds the receiver's wallet, so it says only whose the account was just before the money locked. An order with no name pays whoever holds the address.
