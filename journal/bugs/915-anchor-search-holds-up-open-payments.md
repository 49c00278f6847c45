# 915. At a wallet that watches many named accounts, Open Payments is down for half a minute after each start

- State: fixed
- Class: E
- Takes: a restart, with a distant ledger and many accounts that the wallet only watches
- Found by: a tester of the fixes
- Tests: `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack`

**How it shows.** A wallet has only named accounts, and its history begins with 170 that it only watches. The ledger is 100 ms away each way. After each restart every Open Payments request, even for a wallet address, gets 503 for 37 s.
With 60 such accounts it is 14 s, and with none 2 s. At 20 ms it is 8 s. The last release served after 2 s: the fix of [bug 892](892-no-account-zero.md) brought this.
A payment that is made to a bill at the start of the 37 s is refunded, as it was under the last release.

**Promise broken.** Open Payments is back soon after a restart, as it was in the last release.

**Cause.** `tryAnchors` asked for one account's balance after another, and every request now waits for it, through `recallEndings`.

**The fix.** The search asks about one account, then two, then four, up to 64 at once. It waits for all of a batch's replies, and goes through them in the history's order. So it comes to the same anchor as before, in whatever order they come.

**What it costs.** Up to 63 balances are read past the anchor.

**What it does not cover.** Open Payments still waits for the search: 8 round trips for 170 watched accounts, and at most 12 for a full page.

**The tests.** The first takes 100 round trips without the fix. The second guards the choice, with shuffled replies, refusals and repeated accounts. On real processes the 37 s became 3.3 s, with no 503, and the payment to the bill was paid.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
