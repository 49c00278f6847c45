# A provider's life, against a model

**The problem.** Most of the worst bugs of 4ac16274 lay where two features meet: a reopened account and a waiting order, a restore and a webhook, a payroll and a bank's core. Nothing in `lab/` closed an account, and the simulator runs neither the API, the accounts nor the bank.

**The decision.** [`lab/life`](../lab/life/doc.go) plays two providers on 16 real processes, in chapters. A chapter is planned while nothing is under way, played all at once beside one mishap or restore, and audited when every act has had its answer.
The model is a list of holders and a list of moves of money, each with a memo of its own. What a holder owns is the sum of the moves that were confirmed, and is never read from the system.

| Seed of CI | At 4ac16274 it fails with | Bugs |
|---|---|---|
| 1 | A holder who had left was still paying, with the next holder's money. The next holder reads the last one's payments, and is told `paid` for its keys, deposits included. | 2301, 2321 |
| 2 | The same history and keys, and the last holder's automatic acceptance. | 2321 |
| 3 | Calls from the outage pass the halt after a restore: a frozen account pays, and cash is withdrawn that its holder does not own. | 2302 |

Other lives there had payments, fees and cash announced under second webhook IDs (2331), and payments that the core had posted called `not_found` (2329). The bugs are named by their symptoms.

A life ends with its first bad chapter, so each seed shows only the bugs that it meets first. In seed 3 nobody leaves before the first restore.
Three things are said differently to that release, each where its own guide differs: it reopens with `open`, leaves a pooled closing to the core, and calls cash `outgoing.paid`.

## What is checked

- The export, each holder's own history and the core have each confirmed end once, for its holder and amount, and nothing else.
- Each balance is what its holder owns. Nobody owns less than nothing, and one who has left owns nothing. The float, the fees, the pool and its mirror agree with the model, and each ledger adds up to what was issued.
- Each outcome comes under one webhook ID, and no ID stands for two things.
- A repeated key gets its first answer, and a later holder gets none. Ended tokens are refused, also while a restored ledger is halted.
- Nothing is paid from a frozen account, beyond a balance, after a decline, or back to a sender that has left. Returns stay within their original, and a fee is one that was in force.
- At the start and the end, every kind of holder pays every other in both modes, so a system that refuses everything does not pass.

## The options

| Option | Why not |
|---|---|
| Clients that run freely, and a search for an order that explains their answers | The search is the hard part, and says little when it fails. With plans made at rest, most acts have a known verdict before they begin, and the model needs no lock. |
| One act at a time, with an exact model | It never has an order wait while its account is closed, or a backup fall within a payment. Both finds below need such a race. |
| Put the API and the bank in the simulator | A seed would replay exactly, but neither the commands nor an earlier release could be run. The record stands in for the replay. |
| Predict whether each payment is paid | On a crowded machine any may be refunded. So the model says only what must not be paid, and asks for the rest. |
| The reference core on PostgreSQL | `lab/banks` does that. The same rules in memory can be read at any instant. |

No verdict rests on time. An unknown outcome is asked for again under its key. An audit tells what is *wrong*, which fails at once, from what is *lacking*, such as a webhook, which it waits for. Only a wait of four minutes fails.

## What a restore may lose

Only what [the guide](../docs/guides/reconciling.md) says: an order that ended unpaid or stayed within the ledger, and was answered after the backup began. The provider asks about each. It makes up in cash for a lost payment's ends on the ledger, or the withdrawals and closings that followed could not be repeated.
Such a payment may be made again under its key, and is then announced again, as a new one. Nothing tells an endpoint that the first was lost.
It repeats a holder's deposits before its withdrawals, and not in their order, because a payment that is put back takes whatever money is there.

| Bug or limit | What is excused |
|---|---|
| 2410 | The pooled end of a payment that is lost for good stays posted. The mirror must differ from the pool by exactly that. |
| 2597 | A holder whose beginning is going to be lost does nothing during the restore, and has no payment across ledgers unless it is pooled. Its history may then lack just what the repeated closing has listed. |
| 2991 | A universal payment within the ledger whose escrow is in the backup may turn from `paid` to `refunded`, if its wallet has lost its disks or may be late for the opening. It must have been listed as `in_doubt`. |

A universal payment that is refunded as `stalled` at a restore may have reached its receiver (2408). The suspense account may pay for nothing else.

## Fixes that were undone

`lab/life/bugs/check` tries seeds from 1 until one shows a breach. One run each:

| Fix | Seed | The first breach |
|---|---|---|
| 2301, closing with an order under way | 3 | The next holder gets the answer to the last one's key. |
| 2303, tokens end at a restore | 2 | A holder who has left reads the account. |
| 2320, a return's holder | 1 | A return pays the next holder. |
| 2321, the last holder's keys | 1 | Its deposit's key is told `paid`. |
| 2328, the halt | 2 | A holder who has left reads the account, since the halt is what ends tokens. |
| 2329, asking the core | 1 | The core has posted what is `not_found`. |
| 2331, webhooks' IDs | 1 | A payment comes under two. |
| 3105, a lost closing repeated twice | 11 | The second repeat changes something. It needs a pooled closing with no key in a lost window, which no earlier seed had. |

The first was missed in four seeds, until a leaving holder's order was timed to meet the mishap.

## Finds, and wrong guesses

It found bugs 2720 and 2721 in its first six seeds. The other early failures were the model's:

- A backup does not have all that was confirmed before it began, if its replica is behind. It says how far it goes, so the test repeats it until that is far enough.
- A payment to a name that is changing hands may rightly reach either holder. Only returns are now sent to one.
- An order that waits in the backup may end otherwise after the restore, and is announced again.
- A refusal of a closing does not say that an earlier try, whose answer was lost, failed too. The account is now read.
- An account whose opening is lost has no token to give and no keys to ask about, until it is opened again.
- `already_posted` also answers a return when it is another return of the same payment that was lost.

From its third restore on, which only `lab/long` reaches, a life also kills nodes while the guide is being followed, and may need one backup twice.

**Not covered:** Open Payments, named tokens, waivers, two ledgers restored at once, routes of three ledgers, cut links, and changes of accounts that are under way as the ledger is lost.
