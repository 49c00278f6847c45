# 2571. A quote for 1 on a withdrawn pair is told to send less

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAFirmQuoteIsHonouredAfterItsConnectorRestarts`

**Cause.** The fix of bug 2417 lists such a pair with a largest payment of zero, which the wallet read as an ordinary limit.

**The fix.** The quote gets `no_route`.
