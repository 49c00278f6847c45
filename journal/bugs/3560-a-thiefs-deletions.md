# 3560. What a thief of a wallet's key deletes from its rows is gone

- State: open
- Class: A
- Takes: the theft of a wallet's key
- Found by: a review
- Tests: `TestAChoiceToBeAskedOutlastsAThiefsDeletions`, `TestAThiefsDeletionsAreListedAndPayNothingTwice`

**How it shows.** This is what remains of [2762](2762-a-thiefs-settings-stand.md). After the revocation a customer's bill is "not found", a choice to be asked has given way to the default, or a webhook that was owed is never sent.
A row that the wallet wrote once, such as the date from which its webhooks have their present IDs, is likewise lost if the thief changes it.

## Why it is hard to fix

Every promise assumes that keys stay secret, and promise 10 says that what a thief did before the revocation stands.

The ledger knows its wallet only by that key, and the wallet must be able to delete: tokens are revoked, choices are forgotten at a closing, and webhooks are delivered. Take two histories. In one the wallet deletes a row on its customer's word, and in the other the thief sends the very same command. The wallet's disk is a cache, which may be lost, and is the thief's to write if it has the machine.
Every node then has the same state in both, and the row must come back in one and stay deleted in the other.

A ledger that kept every deleted row could list them all, honest or not, but could not say which to bring back. To bring back all would revive revoked tokens and grants, and send again webhooks that an endpoint has credited and forgotten. Only the provider's own records can tell, and they serve without such a list.

Money is not in the rows. Payments, their keys, cash and the audit log are escrows, which nobody can delete, and [the holders are rebuilt](../kinds-of-rows.md) from those.

**What the user sees.** After each revocation `relay suspended` lists `deletions`, which names the kinds of thing that may be gone, until the provider confirms it. A thief cannot write that confirmation beforehand. No order or cash is paid twice.

**What to do.** Follow [the guide](../../docs/guides/keys.md#after-a-theft): compare those things with your own records, and take the theft's payments from an export in place of their webhooks.

## What is left to do

**What to try.** Have the ledger keep deleted rows for a horizon, and list those that were deleted since the theft, for the provider or the holder to confirm.

**The tests.** In the marked test a customer has chosen to be asked, and the wallet accepts for it again. The unmarked tests pass, and keep the harm from growing.
