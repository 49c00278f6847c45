# 2789. A lost payout is not made again if its connector no longer knows the price

- State: fixed
- Class: A
- Takes: a restore, and a connector that has lost its disk, and has raised that price or removed its pair
- Found by: an independent trial
- Tests: `TestAConnectorPaysAgainAtAPriceThatWasLostWithItsDisk`, `TestAConnectorPaysAgainOnAPairThatWasLostWithItsDisk`, `TestTheTraceOfAReplacedPriceBuysNothing`

**How it showed.** It remained of [2411](2411-reconciling-misses-hops.md). The payout was listed as `blocked`, "the connector was not paid enough", and its receiver had nothing until the operator settled it, against promise 11.
The suspense account then paid the rise, or the whole amount if the pair was gone. That showed in 3 runs of 3 on real processes.

**Cause.** Anyone can pay a connector with a letter that asks for a fortune. With the payout lost, only the connector's memory of its prices told that from a payment that it had agreed to.

**The fix.** A price that is in use leaves a sealed *trace* on the ledger that pays the connector, which is where such a payment's surviving hop is. It is the note of a voided slot, which no history shows.
The slots are numbered within ten-minute periods, so a connector with no disk finds them from the payment's time. A rise writes another trace, which ends the last. Reconciling reads them only when its own lists fall short.

**Not chosen.**

- The connector's seal on the price could travel in the letter. That lengthens every payment on every hop, and a wallet that has the listing by hearsay has no seal.
- Rows would be a cleaner home than voided slots, but a ledger keeps those for its wallet alone, and one of the release before would refuse them.
- A trace could simply last its period. A thief could then buy at a price for ten minutes after it was raised.

**Cost.** One write for each pair in use every ten minutes, and one for each change of its price. The rise of a fed price is written at most once a minute. No payment waits for any.

**What is left** is [2990](2990-a-price-lost-with-both-ledgers.md), in which the trace is lost too.
