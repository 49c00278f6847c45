# 3220. A quote ignores the `largest` and `max_hold` of a connector that is down

- State: fixed
- Class: B
- Takes: a quote while a route's only connector is down, or a wallet that starts meanwhile
- Found by: an independent trial
- Tests: `TestAQuoteKeepsToTheLimitsOfAConnectorThatIsDown`, `TestListingsThatWereSavedWithoutLimitsAreRecalled`

**How it showed.** A quote that is not firm was given for an amount or a deadline that the connector would refuse.

**Cause.** A wallet forgot a connector's limits when their link ended, but kept its listing. Saved listings and hearsay had no limits at all.

**The fix.** The limits stay for as long as their listing, and are saved with it. If a wallet has only hearsay of a connector that it cannot reach, a quote takes another route, or is refused as `unavailable`.

**What failed.** 278c7856 had that refusal without the saving, and was undone: `TestAnOutageDoesNotMakeAutoUniversalThoughEveryWalletRestarts` requires a quote after a restart. Both tests now pass.
