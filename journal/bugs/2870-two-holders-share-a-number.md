# 2870. A new holder is told `paid` for the last holder's order, if the release before closed the account

- State: open
- Class: B
- Takes: a half-upgraded pair of wallets, whose new node reopens an account and whose old node then closes it
- Found by: an independent trial
- Tests: `TestAReopeningCountsAHolderThoughTheReleaseBeforeClosedTheAccount`

**How it shows.** The second holder pays under the key `rent`. A standby of 4ac16274 takes over and closes the account. An upgraded node reopens it.
The third holder's like order is told `paid`, though nothing is paid, and its own token reads the second holder's payment. With both nodes upgraded it is told `key_reused`.

**Cause.** Since the fix of [bug 2774](2774-a-reopening-counts-each-try.md), a reopening takes a new number only if a closing has said so in the holder's row. The release before does not.

**A fix to try.** Take a new number also if the ledger shows that the account has been open since the row's cursor.
