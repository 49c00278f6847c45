# What a restored wallet asks its bank's core

**The problem.** A payment within one ledger has no hop elsewhere, so a restore can lose it for good while the bank's core keeps its postings. Independent trials then had such payments called unpaid, credited twice, and returned twice.

**The decision.** The core is the survivor, so it is asked. On a restored ledger, an order with a pooled end is neither attempted nor voided until the core has answered for its key. The contract has no new call, so every core that keeps the released one is protected.
A core keeps each ID for good. So the wallet leaves a *mark* by releasing an ID that it never reserved, and reads one by reserving more than any account has.

| How a repeat is kept from a second credit | Why not |
|---|---|
| Name the credit by sender and key | Credits that are replayed across an upgrade would change their IDs. One attempt's release would block the next. If the bank has reversed the lost credit by hand, the repeat is paid and credits nobody. |
| Pay the repeat on the ledger, and leave its credit out | If the bank has charged the sender by hand, as the guide allows, the sender pays twice. |
| A new call that lists the core's postings | Every released core would stay unprotected until it was rewritten. |
| **Mark the key, and refuse the repeat** | The bank must still correct its pool by hand. |

None of the others was built.

| Mark | Left when | A later order is refused as |
|---|---|---|
| The debit's own ID, committed | A pooled sender pays | `already_debited` |
| A digest of sender and key | An account on the ledger pays a pooled one | `already_posted` |
| A digest of both addresses and [the order's tag](bugs/2621-credited-twice-after-two-restores.md) | An account on another ledger pays a pooled one | `already_posted`, by the receiver's wallet |
| The debit's ID, released | Either kind fails | `already_ended`, so a payroll goes on to its next key, which may be the one that paid |
| A digest of the original and a span of time | A return within the ledger is paid | `already_posted`, if the span is in a lost window |
| A digest of the sender, a [likeness](bugs/2660-resigned-repeat-debits-twice.md) and a span | A pooled sender pays a bill within the ledger, with no quote | `possible_repeat`, by Open Payments, if the span is in a lost window |

A second return has another key, and one that the backup has must not block it. So a return is marked with its time, in ten spans whose lengths are the powers of 16 milliseconds. A lost window is a few dozen such spans.
A backup can end within a millisecond, so six more spans [place the return by its cursor](bugs/2666-kept-return-blocks-the-rest.md) within its own.
A return from another ledger may be put back. So it also leaves [a name that can be read out](bugs/2703-the-rest-of-a-return-is-refused.md), with its cursor.

## What it costs

- One more call in a request of commits, for each order from the ledger to a pooled account, and sixteen for each payment that is marked with its time.
- On a ledger that has ever been restored, one more request to the core before such an order is attempted, and before a pooled sender's is refused without a reservation. While the core is silent those orders have no final answer.
- On such a ledger, a read of a key that it lacks asks the core too, and is `unavailable` while that is silent.
- A key with a time of its own is asked about too. Its time is the client's word, so it does not prove that the key is new.
