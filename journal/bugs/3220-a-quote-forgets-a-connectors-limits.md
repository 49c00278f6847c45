# 3220. A quote ignores the `largest` and `max_hold` of a connector that is down, if its wallet has not heard them

- State: open
- Class: B
- Takes: a wallet that starts while a connector is down, and a quote by that connector
- Found by: an independent trial
- Tests: `TestAQuoteKeepsToTheLimitsOfAConnectorThatIsDown`

**How it shows.** A quote that is not firm is given for an amount or a deadline that the connector will refuse.

**Cause.** A wallet forgot a connector's limits when their link ended, but kept its listing. Saved listings and hearsay have no limits at all.

**What is mended.** The limits now stay for as long as the listing. Only the marked test covers that.

**What was undone.** 278c7856 also answered `unavailable` if the limits had never been heard and no other route served. A trial of some 13,000 quotes found nothing wrong with that.
But `TestAnOutageDoesNotMakeAutoUniversalThoughEveryWalletRestarts` requires a quote in just that case, and failed in CI. Saving the limits with the listing might meet both, and has not been tried.
