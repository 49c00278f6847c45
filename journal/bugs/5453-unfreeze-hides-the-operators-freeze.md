# 5453. The console's Unfreeze does not say that the freeze is the operator's

- State: open
- Class: E
- Family: tools
- Takes: a provider that unfreezes an account which the operator has frozen
- Found by: an independent trial (G45)
- Tests: none

**How it showed.** The account stayed frozen, and nothing said who could lift that.

**Cause.** The provider's freeze and the operator's are apart, and the wallet shows one standing for both. The page took the wallet's success for the end of the freeze.

**The fix that we would try.** The page reads the account again, and says so if it is still frozen.
