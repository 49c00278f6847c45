# 6290. Anyone can learn which accounts exist at a wallet

- State: open
- Class: C
- Takes: a stranger who can reach Open Payments
- Found by: a review (K29)
- Tests: `TestAStrangerCannotTellWhichAccountsExist`

**How it shows.** With no token, a read of a wallet address gets 200 if the account exists, and 404 if it does not. Its holder need never have given the address out.

**Cause.** Open Payments makes a wallet address a public document, and ours is the account's own name. We did not look for other calls that tell the same.

**The fix to try.** Serve the same document for every well-formed name, and refuse only a payment or a grant. Meanwhile, give accounts names that cannot be guessed.
