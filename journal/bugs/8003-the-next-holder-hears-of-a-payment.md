# 8003. An account's next holder is told of the last holder's payment

- State: fixed
- Class: B
- Takes: a universal payment whose sender's wallet is silent, and an account that changes hands within 3 s of it
- Found by: an independent trial of the fix for 2684
- Tests: `TestTheNextHolderIsNotToldOfTheLastOnesPayment`

**How it shows.** The holder withdraws a payment that has just arrived, and the account is closed and reopened. The next holder's own stream is then told `paid`, with the sender, the amount and the memo. It showed in 2 runs of 2, and was never released.

**Cause.** Since [2684](2684-a-spare-signature-is-lost-too.md) that news may wait for 3 s. A history goes by the cursor at which its holder began, but a live stream went by the address alone, as if all news came at once.

**The fix.** Each event carries its cursor in the ledger's history, and a customer's stream leaves out any outcome from before its holder began. That holds whatever delayed the news. The provider's streams and webhooks still get it.

**Not chosen.** A closing could wait for such news. That would mend this one delay, and let another firm hold up a provider's closings.

**Cost.** A customer's stream reads one row in memory for each batch of events.

**Why it was missed.** `lab/life` and `lab/check` do not follow a new holder's stream while an origin is silent, and the simulator has no API.
