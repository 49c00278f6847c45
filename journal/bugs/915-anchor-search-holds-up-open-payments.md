# 915. At a wallet that watches many named accounts, Open Payments is down for half a minute after each start

- State: open
- Class: E
- Takes: a restart, with a distant ledger and many accounts that the wallet only watches
- Found by: a tester of the fixes
- Tests: `TestTheAnchorIsFoundInAFewRoundTrips`

**How it shows.** A wallet has only named accounts, and its history begins with 170 that it only watches. The ledger is 100 ms away each way. After each restart every Open Payments request, even for a wallet address, gets 503 for 37 s.
With 60 such accounts it is 14 s, and with none 2 s. At 20 ms it is 8 s. The last release served after 2 s: the fix of [bug 892](892-no-account-zero.md) brought this.
A payment that is made to a bill at the start of the 37 s is refunded, as it was under the last release.

**Promise broken.** Open Payments is back soon after a restart, as it was in the last release.

**Cause.** `tryAnchors` asks for one account's balance after another, and every request now waits for it, through `recallEndings`.

**A way to fix it.** Not tried. The search could ask for all the page's accounts at once, and take the first that the wallet owns.
