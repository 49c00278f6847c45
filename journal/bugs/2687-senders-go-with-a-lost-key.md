# 2687. A wallet that loses its key file cannot show the senders and memos of earlier incoming payments, or return them

- State: fixed
- Class: E
- Takes: a wallet's `keygen --replace`
- Found by: a review
- Tests: `TestAWalletThatHasLostItsKeyStillKnowsItsSenders`

**How it showed.** It was what remained of bug 2350. Each payment kept its ID, amount and state.

**Cause.** The sender and memo are in a letter that only the lost key opens.

**The fix.** The wallet leaves its keys in its keyring, sealed so that its successor can open them. See [Letters to a lost key](../lost-letter-keys.md).

**Cost.** The keyring has one more sealed secret for each key, which earlier releases pass over. A key that was lost before this release ran with it stays lost, since no copy of it exists.
