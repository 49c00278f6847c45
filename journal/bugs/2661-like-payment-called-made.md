# 2661. A second like payment is told that it has been made, and pays nothing

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestALikePaymentIsMadeOnceItsMakerKnowsOfTheFirst`, `TestARepeatThatIsSignedAnewPaysOnce`

**How it showed.** An application that followed the guide of 4ac16274 sent two equal instalments, and saw the first in its list. The second got 409 `already_made`, so it booked 2,000 where 1,000 was paid. No release had this bug.

**Cause.** The fix of [2657](2657-each-signature-is-a-new-payment.md) gave a request that may be a repeat the answer of one that is. And it took only a successful read as a sign that the client knew of the first.

**The fix.** `already_made` is again only for the bytes that made a payment. A like request gets 400 `possible_repeat`, which says that it has paid nothing. The status differs too, since a client may go by that alone.
A payment counts as known once its maker's list has shown it, or its maker has asked for its URL, even under a grant that may not read it.

**Other ways.** A second request on the same connection does not show that the first answer arrived, since a proxy keeps its connections. Nor does an answer that was written without an error.

**Cost.** A client that neither reads nor lists is still refused, though truthfully. One that has listed a payment and then signs its request anew pays again, as in 4ac16274. A list that shows an unread payment is a write.
