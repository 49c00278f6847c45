# 2687. A wallet that loses its key file cannot show the senders and memos of earlier incoming payments, or return them

- State: open
- Class: E
- Takes: a wallet's `keygen --replace`
- Found by: a review
- Tests: `TestAWalletThatHasLostItsKeyStillKnowsItsSenders`

**How it shows.** It is what remains of bug 2350. Each payment keeps its ID, amount and state.

**Ways to fix it,** not built. Each record could hold the sender and memo, sealed under the secret of the wallet's rows, which outlives its keys. That stores more for every payment, and a thief of an old key could read the later ones.
Or each letter key could be sealed to the firm's offline identity, for `--replace` to recover. That is a new feature of key files.
