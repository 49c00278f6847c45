# 6340. A hostile wallet can hide a cheap connector with an old listing

- State: open
- Class: E
- Family: griefers
- Takes: a connector whose clock was once ahead, a hostile wallet, and over 384 connectors and wallets
- Found by: a review (K34)
- Tests: `TestAListingThatIsShownAgainAfterItsWrongDateHidesNoConnector`

**How it shows.** A connector signs a listing with no pairs while its clock is a minute ahead. Once that minute has passed, a hostile wallet shows it to another. In the simulator that one's next payment costs 122, in place of 104. This is what [1901](1901-false-listing-outlasts-its-cause.md) had left.

**Cause.** Hearsay replaces a listing with any of a later date, and no payment wakes a connector that offers nothing. The false one stands until its lister issues another, or is visited at random.

**The fix to try.** Wake a sleeping connector whenever hearsay takes a pair away from it, so that it speaks for itself.
