# 2202. A connector that woke from a pause honoured a fed price that had long expired

- State: fixed
- Class: B
- Takes: a pair with `fed` and `firm`, and a node that is paused beyond a price's end
- Found by: an independent trial
- Tests: `TestAPriceThatEndedDuringAPauseIsNotFirmAfterIt`

**How it showed.** A waiting node was fed 105 for 2 s, was paused for an hour, was fed 110, and took over. It agreed to a payment at 105.

**Cause.** A price's firm time began when the node noticed its end. Since a1b64ecf that promise also passed through a takeover.

**The fix.** The firm time counts from the price's own end. So a quote that a wallet gave after that, from the listing of a connector that was paused, may be refused. Its sender then pays nothing.
