# 3403. A quote names a connector that can never carry the amount

- State: fixed
- Class: B
- Takes: plain use, with a payment that is large beside the cheapest connector's money
- Found by: an independent trial
- Tests: `TestOnAnIdleNetworkWhatIsQuotedCanBePaid`, `TestAQuoteRefusesNoAmountThatAnIdleConnectorWouldTake`

**How it showed.** The cheaper connector had 100,000 JPY, and takes at most 60% of that in one payment. A quote for 70,000 named it, and the payment was refused, since the ample rival was dearer than the quote allowed.

**Cause.** A wallet knows a connector's room only as a power of two, and a quote gave it the benefit of that doubt.

**The fix.** A quote asks each connector that does not surely have the room, and goes round those that would not take it. An order no longer gives up a whole connector when one of its pairs is too small. [The journal](../quotes-that-can-be-paid.md) has the options and the counts.

**Cost.** A quote that is in doubt takes one more round trip for each route that it tries.
