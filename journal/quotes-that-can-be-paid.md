# A quote that can be paid

**The problem.** On an idle network, a quote named a connector that would never take the amount, and the payment was refused although a rival had the money ([bug 3403](bugs/3403-a-quote-that-can-never-fit.md)). A connector tells its room as a power of two, and takes at most 60% of its money in one payment. So a wallet could be wrong by a factor of over three.

**The decision.** A quote asks any connector that does not surely have the room, with a `Propose` that is only a trial. The connector answers by the same rules as for a payment, as if no other were under way, and keeps nothing aside. The quote goes round each no.

The test draws a network of two to four ledgers and up to eight thin connectors, with floors, ceilings, largest payments, caps on universal mode, and sleeping peers. It asks for twelve quotes in turn, and pays each at exactly its cost.

| | Networks in which a quoted payment failed |
|---|---|
| Before | 286 of 300 |
| The quote asks | 11 of 300 |
| An order also gives up only the pair that was too small, and not its whole connector | 2 of 3,000 |
| It also tries the routes that a quote could name before the hopeless ones | 0 of 3,000 |

In the 300 networks that CI runs, 2,991 of 3,600 orders were quoted, and all of those were paid.

## Options

Only the last was built, so the others have no figures.

- **Quote only room that is sure.** That is the share of a `heavy` sender, rounded down, which is 17% to 35% of the money. `relay pay` asks for a quote first, so payments of up to 60% that worked would have been refused.
- **Have the connector tell its largest payment.** An exact figure would publish its balance at each change. A rounded one leaves a band in which the quote is wrong one way or the other, and the figure differs by mode and for prompt payments.
- **Send a real proposal, and release it.** That needs a committee, which may not have been founded. It would also count as a refusal in the connector's records of the sender, and in its operator's.
- **Ask as a trial.** It is exact, and tells a wallet no more than proposals do. A quote whose room is sure sends nothing more.

## Wrong guesses

- Asking was expected to be enough. But an order that met one pair that was too small left out all of that connector's pairs, including the one that had been quoted. It now leaves out a whole connector only after four such refusals, which keeps a cheat with many cheap pairs from using up its rounds.
- The last two failures were orders that used up those refusals on routes that their wallet knew to be hopeless. The quoted route had just carried a payment, and for 2 s the wallet thought it short of room.

## What a quote still does not know

It does not ask about the reputation of its parties, or about payments that are under way. Those pass, and an order [waits for them](what-an-order-waits-for.md). While a connector keeps a reserve for prompt payments, a quote allows for that unless the wallet knows that the receiver accepts automatically.
