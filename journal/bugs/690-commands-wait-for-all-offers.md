# 690. With the wallet's own token, `relay offers` and `relay accept` wait for dust to other customers after a restart

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a developer of the wallet
- Tests: `TestOneAccountsOffersDoNotWaitForEverybodys`, `TestAProvidersListForOneAccountDoesNotWaitForTheOthers`

**How it showed.** This is what remained of [bug 617](617-dust-holds-everybodys-list.md). After a restart, `relay offers`, `accept` and `decline` waited until all offers were listed again, unless they had the customer's own token. With 155,736 offers the wallet took 6 to 8 s to get so far. It was found by reading, and the test shows it with a stand-in for the wallet.

**Promise broken.** Whoever sends a lot slows only itself.

**Cause.** The commands fetched everybody's offers, and picked out the account's.

**The fix.** `GET /v1/offers` takes an `account`, and then waits only as that customer's own list would. The commands name theirs.
They do not fetch the customer's token, since dust can put that customer's rate limit in debt.

**What it costs.** One more parameter of the API. An earlier wallet ignores it, and the commands then wait as they did. The stream by which `accept` and `decline` learn the outcome still carries everybody's offers.

**The tests.** One is of the commands and one of the wallet, and each fails without its half. The case with 155,736 offers was not run again.
