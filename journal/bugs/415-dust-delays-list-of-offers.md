# 415. Dust from a dozen accounts at six wallets delays a merchant that lists its offers

- State: open
- Class: E
- Family: griefers
- Takes: hostile customers
- Found by: a review of the known gaps
- Tests: `TestDustFromSixWalletsDoesNotDelayAMerchantThatListsItsOffers`

**How it shows.** A merchant lists its offers ten times a second, and ignores the dust among them. Two accounts at each of six wallets send it all that they may.
In one run on eight cores, 321 of another customer's 553 payments were paid within a second, the slowest took 3.4 s, and 13 calls were told `busy`. Half of those payments were to the merchant.
Six accounts at one wallet did no harm, since a wallet has only so many payments under way.

**Promise broken.** wallet.md: a customer who sends a flood "is slowed or told `busy`, and nobody else is".

**Likely cause.** `GET /v1/offers` returns every waiting offer, and the merchant's token pays for them, at 40,000 a second. So others choose how long each list takes. The run was not traced, and the wallet's own time to make such lists may add to it.

**A way to fix it.** Not tried. The list needs a cursor, so that a merchant reads each offer once, which is a new feature of the API. The stream of events already works so.
