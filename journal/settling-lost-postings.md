# Settling the postings that a restore has lost

A bank's core can keep its end of a payment that the ledger has lost ([2410](bugs/2410-a-lost-payment-stays-posted.md)). The core now lists its postings, and the provider settles each lost one by its ID.
One rule picks the remedy: a posting stands if a repeat of its order is refused, and is reversed if a repeat would be paid. Only the first way below was built.

| Way | Verdict |
|---|---|
| List, and settle on the provider's word | Chosen. A released core keeps working. |
| Settle unasked | An account may have changed hands in the lost time, or the bank may have corrected it by hand. |
| List them among what is suspended | `relay confirm --all` would then move money. |
| Reverse all | That undoes confirmed payments, whose repeats are then refused as posted. |
| Keep each stub and proof in the core | Every core must change, and it covers neither plain transfers nor earlier releases. |

A posting is closed by committing it again with a cursor of the present era. If a second restore loses the settling, it loses that cursor too, and the posting is listed again. Every step has a fixed ID, so none is made twice.

A core says in a look-up that it lists. To try the call instead would leave the wallet unable to tell a released core from one that is failing.
