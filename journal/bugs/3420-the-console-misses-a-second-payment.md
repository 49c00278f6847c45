# 3420. The console does not warn of a second, identical payment

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAnOrderLikeAnotherIsHeldBackAtEveryStageOfThatOne`

**How it showed.** A sender paid while a connector was down, went back, and ordered the same once it was up. The first had just been paid, so there was no warning, and both were paid. So were two orders from two tabs within 2 s.

**Cause.** The page read only the wallet's list of payments under way. That has an order from when it is answered until it ends. The page also looked and then paid, in two steps.

**The fix.** The console's server checks as it passes an order on. It looks at the orders that it has passed on and had no answer to, then at those under way, and then at the last ten minutes of the history, for the same amount. A payment moves through those in that order, so none is missed.
An order names the payments that its sender has been shown, and is refused if there is another. A test in the browser clicks in two tabs at once.

It reads at most 20 pages of a history. Two consoles see each other's orders only once the wallet has answered them.
