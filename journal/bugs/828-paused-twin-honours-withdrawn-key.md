# 828. A paused wallet that wakes still serves a key that its twin has withdrawn

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a developer
- Tests: `TestAPausedWalletHonoursNothingThatItsTwinEnded`

**How it showed.** A wallet that has used an account's keys is paused, and a copy of it is started. The copy confirms the withdrawal of one. The first wakes, and serves that key until it is restarted. The release before does the same.
By reading, it also takes that key's signatures, so the key can spend together with a grant's token, and it does not know a key that the copy published.

**Promise broken.** Confirmed data is not lost (P14). This is the sibling of [bug 827](827-paused-twin-honours-ended-token.md).

**Cause.** A wallet compares an account's keys with the ledger once after a start (`recallKeys`).

**What was tried.** We made that comparison at every use of the keys. On real processes the woken wallet then no longer served the key.
But anybody can ask for an account's keys, and each request then took up to 64 reads of the ledger. We had 100 clients ask for those of an account with 31 IDs.

| | Without the change | With it |
|---|---|---|
| Requests that got 429, with 30 ms each way to the ledger | 0 of 2,685 | 1,764 of 2,327 |
| Median time of a customer's read of a balance meanwhile, with no distance | 1 ms | 9 ms |

That would let strangers crowd the wallet's reads at any time, to mend a case that takes an operator's act, so we did not keep it.

**A way to fix it.** Not tried. One numbered series for all of an account's changes would make the comparison a single read, at one more commit for each change.
Until then, end a paused wallet before starting a copy, or restart it when it wakes.

**The fix.** Every answer waits for a check of the wallet's term, and the copy has taken the next. Requests share that check, so strangers who ask for keys add no reads of their own. See [Open Payments on rows](../open-payments-on-rows.md).
