# Settling the postings that a restore has lost

A bank's core can keep its end of a payment that the ledger has lost ([2410](bugs/2410-a-lost-payment-stays-posted.md)). **We built a fix, and a trial made us undo it.** It is in b4165198, with that of [2597](bugs/2597-a-lost-reopening.md) in 3b4fbe0a and their documents in 016f3d14.

## The design

The core lists its postings, and the provider settles each lost one by its ID.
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

## What the trial found

Its own tests passed. Within ten minutes an independent trial had five ways in which it moved money wrongly, each in both of two runs on real processes.

| Find | Cause |
|---|---|
| Credits that the ledger still had were listed as lost, once they were archived. | A read that began after them said `not_found`. |
| A payment of 4ac16274 across ledgers was still credited twice. | Its tag is random, and was taken for a mark of its key. |
| A sender was debited, and its receiver left with nothing. | One bank let its posting stand while the other reversed its own. Each picked the remedy alone. |
| After a second restore, a repeated transfer was never credited. | The row that recorded its reversal was lost. |
| With `reopen --theirs`, a new holder spent its predecessor's 9,000. | The account was not emptied, and nothing compared its balance with the named entries. |

The old bugs leave a difference that the bank can see, and these moved customers' money on the guide's own steps. So all three fixes are undone.
Another attempt must have the two banks agree on a remedy, and keep each remedy in the core, which no restore loses. A command that only lists would need just the first find mended.
