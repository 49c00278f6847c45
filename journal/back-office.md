# A provider's back office

**The problem.** A provider needs to open, freeze and close accounts, move cash, give staff tokens, close its day and see who did what. All of that must survive a lost disk.
The wallet's rows would, but they are all in its memory (bug 1080), so there can be none for each account or deed.

**The decision.** An account's standing is the book's. Each deed is a record in the history of the provider's float, made in the same step as its effect. Only named tokens are rows.

| Fact | As a row | On the ledger | Chosen |
|---|---|---|---|
| A freeze | A look-up for every order, and an order that has passed it may still lock | One byte beside the balance, read in the step that locks | Ledger |
| A closed account | A row for ever, and a race with the balance | Checked with the balance | Ledger |
| The audit log | A row for each deposit | A note on the transfer, or on the slot that `Administer` voids | Ledger |
| A token | Read on every call, and in doubt after a restore | A read for every call | Row |

`Administer` voids a slot for a second reason. The ledger's client repeats a command after a failover, and a late copy of a freeze must not undo the unfreeze that followed.
Opening 100,000 accounts from a file took 2.8 s on four cores, with one replica. The book now keeps their names in a B-tree as well, since sorting them all for each page would hold up payments.

## Cash

Letting the wallet mint was the shortest way, and would have made a till's token a printing press. Deposits come from a float instead, which only the operator fills.
Its name is fixed, since a changed setting would give a repeated deposit another slot. A slot belongs to its payer, so one key can serve a deposit and a withdrawal.

## The export

The ledger keeps no old balances. The export reads the present ones a page at a time, each page with its own cursor, and takes off whatever executed between the closing cursor and that.
So it needs no pause and no snapshot. It reads the period's history three times: for the sums, for the entries' amounts, and for their keys and memos.
With 100,000 accounts and 120,000 payments it took 18 s on four busy cores. A day of tens of millions of payments will take hours, and wants closing balances kept with the ledger's segments.

## A restore

Nothing can say which freeze was lost. So one row, written at the provider's first deed, halts orders and withdrawals while it is in doubt. A provider that never used the back office is not stopped.
The row can itself be lost, so a restored ledger that lacks it is halted too. [Bug 1520](bugs/1520-first-freeze-lost-in-silence.md) has the other options.

## What is not done

- The token that is derived for a customer cannot be revoked alone. That needs a row for each revocation, and a check while the rows are loading.
- Closing does not wait for incoming escrows, since the book does not count those for an account. One that was already held still arrives.
- A sender may blame the wallet of a closed account that has a number from genesis, because that wallet says yes to such numbers without asking its ledger. The payment is refunded as `unknown_account`.
- No fault test covers these calls under load, and the console has no pages for them.
