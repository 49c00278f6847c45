# 2597. Holders' histories are not told apart where a restore has lost a reopening

- State: open
- Class: A
- Takes: a restore that loses a reopening
- Found by: a review
- Tests: `TestAHolderKeepsItsHistoryThoughARestoreLosesTheReopening`, `TestAClosingDuringTheHaltListsThePaymentsThatWerePutBack`, `TestAPaymentStaysItsHoldersThoughARestoreLosesTheReopening`

**How it shows.** This is what remains of bugs 2320 and 2321. A restore loses a reopening, and reconciling puts the new holder's payments back. Until the provider repeats the closing and the reopening, the account has both holders' history. Afterwards the new holder's history lacks those payments, and it cannot return the ones that it received.
The keys of those that it made are [mended](2767-a-lost-holders-key.md).

**Cause.** Histories are told apart by a cursor in a row. A payment that is put back gets a new cursor, before the reopening can be repeated.

**What is fixed.** The loss was silent, and a return was told that there was no such payment. A closing during the halt now waits for the ledger to open, and answers with every payment that was put back on the account. A repeat of the closing gives the list again. A return of one that the account received fails as `holder_in_doubt`.

## Why it is hard to fix

The case needs a restore that loses confirmed changes, and so the loss of a majority of the ledger's disks.

Take two histories with one backup, in which a sender on another ledger pays the account the same sum at the same time. In one the account changes hands just after the payment, and in the other just before it. The sender names only the account, so every hop elsewhere is the same in both.
The closing and the reopening were on the lost ledger alone, and the wallet's disk may be lost with it. So every node has the same state in both histories, and the payment is the last holder's in one and the next holder's in the other. Only the provider's own records can tell.

An outgoing payment does bear its holder's mark, and so its key is answered rightly, and a return of it reaches the right holder. What is left is the statement in which it is shown, which must agree with the balance that paid it.
The next holder's deposit is lost, and its money may have been one of those incoming payments, so the only balance that can be charged is the one that the backup has. To wait instead until the provider has apportioned the account would leave the connector unpaid for as long as that takes, where promise 11 pays every hop with no operator.
So it is charged to the last holder's balance and shown there, and the provider sets that right in cash, together with the incoming ones. To show it in the next holder's statement too would count it twice.
A pooled account has no balance on the ledger. Its core is the book of record, and has each payment under the right holder already.

**What the user sees.** The closing lists the payments. They are in the last holder's history, which only the provider can read. Each is paid once.

**What to do.** [Apportion them](../../docs/guides/provider.md#an-account-that-changed-hands-in-the-lost-window) from the provider's own records.

**What was tried.** We let the provider name the new holder's entries as it repeats the reopening. [A trial found](../settling-lost-postings.md#what-the-trial-found) that it moved money wrongly, and it is undone.

## What is left to do

**What to try.** The argument assumes that only the ledger records a closing. Save each closing with an outside witness before it is answered, or hold the payments that are put back until the provider has apportioned them.

A payment that is found only after the repeated closing now goes to the provider, and [never to the next holder](6040-a-late-break-pays-the-next-holder.md). A witness for closings would be one more copy, which [only moves the boundary](6010-a-restore-loses-what-only-its-ledger-had.md#why-no-fix-ends-it).

**The tests.** In the marked test the next holder has paid its rent, and its history is empty. The unmarked tests pass, and keep the harm from growing.
