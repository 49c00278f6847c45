# 690. With the wallet's own token, `relay offers` and `relay accept` wait for dust to other customers after a restart

- State: open
- Class: E
- Takes: an ordinary fault
- Found by: a developer of the wallet
- Tests: `TestOneAccountsOffersDoNotWaitForEverybodys`

**How it shows.** This is what remains of [bug 617](617-dust-holds-everybodys-list.md). After a restart, `relay offers`, `accept` and `decline` wait until all offers are listed again, unless they have the customer's own token. With 155,736 offers the wallet took 6 to 8 s to get so far. It was found by reading, and the test shows it with a stand-in for the wallet.

**Promise broken.** Whoever sends a lot slows only itself.

**Cause.** The commands fetch everybody's offers, and pick out the account's.

**A way to fix it.** `GET /v1/offers` could take an account, or the commands could fetch its token. Neither has been tried.
