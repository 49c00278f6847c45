# 5451. In the console, "Send it again" can be a dead end

- State: open
- Class: E
- Family: tools
- Takes: a lost order, and a like payment made meanwhile
- Found by: an independent trial (G45)
- Tests: `TestAnOrderInDoubtCanBeSentAgainBesideALikePayment`

**How it showed.** The trial reported only that the button can lead nowhere. We found this way to it by reading: the first try does not reach the console, and a like payment is made from another tab. Each repeat is then refused as `alike`, and the page offers no way to say that both are meant. The only way on is a new key, which the page says could pay twice.

**Cause.** `pay` in `web/send.js` shows like payments only after a first try, since a refusal says nothing of an earlier one.

**The fix that we would try.** Show the like payments beside the order in doubt, and send it again under its own key once the sender has confirmed them.
