# 2870. A new holder is told `paid` for the last holder's order, if the release before closed the account

- State: fixed
- Class: B
- Takes: a half-upgraded pair of wallets, whose new node reopens an account and whose old node then closes it
- Found by: an independent trial
- Tests: `TestAReopeningCountsAHolderThoughTheReleaseBeforeClosedTheAccount`

**How it shows.** The second holder pays under the key `rent`. A standby of 4ac16274 takes over and closes the account. An upgraded node reopens it.
The third holder's like order is told `paid`, though nothing is paid, and its own token reads the second holder's payment. With both nodes upgraded it is told `key_reused`.

**Cause.** With an attempt to fix [bug 2774](2774-a-reopening-counts-each-try.md), a reopening took a new number only if a closing had said so in the holder's row. The release before does not.

**The fix.** That attempt is undone, so every reopening takes a new number.

**Cost.** Bug 2774 needed another fix.
