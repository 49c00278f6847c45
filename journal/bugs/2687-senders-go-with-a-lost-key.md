# 2687. A wallet that loses its key file cannot show the senders and memos of earlier incoming payments, or return them

- State: fixed
- Class: E
- Takes: a wallet's `keygen --replace`
- Found by: a review
- Tests: `TestAWalletThatHasLostItsKeyStillKnowsItsSenders`

**How it showed.** It was what remained of bug 2350. Each payment kept its ID, amount and state.

**Cause.** The sender and memo are in a letter that only the lost key opens.

**The fix.** The wallet leaves its keys with its rows, sealed so that its successor can open them. See [Letters to a lost key](../lost-letter-keys.md).

**Cost.** One sealed secret for each key, in [a row that earlier releases keep](2855-the-last-release-erases-sealed-keys.md). A key that was lost before this release ran with it stays lost, since no copy of it exists.
