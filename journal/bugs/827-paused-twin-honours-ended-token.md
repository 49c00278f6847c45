# 827. A paused wallet that wakes still honours a token without consent that its twin has ended

- State: open
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAPausedWalletRefusesATokenWithoutConsentThatItsTwinRevoked`

**How it shows.** A wallet is paused, and a copy of it is started. The copy confirms the revocation of a token without consent. The first wakes, and that token works there, given its client's key.
It cannot spend: a token with consent gets 401.

**Promise broken.** Confirmed data is not lost (P14). This is what the fix of [bug 822](822-token-without-consent-comes-back.md) leaves.

**Cause.** A wallet compares its serial number with the ledger's only when it starts. If the woken wallet ends another token first, its number passes the ledger's, and a restart no longer helps.

**A way to fix it.** Not tried. Each use of such a token could read the ledger's next serial number, at the cost of a read for every request of a stranger.
