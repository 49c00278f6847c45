# 7. A wallet that lists another wallet's URL receives the Open Payments meant for that wallet's merchants

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAWalletThatBorrowsAnothersURLGetsNoneOfItsMoney`, `TestAWalletThatListsAnothersURLGetsNoneOfItsPayments`

**Seen at ccfae1d** (real nodes in one process): "AA:2 got 5000 yen that were meant for B:2, which got 0 of them", and the sender is told state=paid; each test failed 1 of 1 run, 1 s and 2 s; the controls pass.

**How it showed.** A wallet signs a new entry for itself whose `api` is the victim's URL, and runs the ordinary program. The entry spreads by itself. A sender then pays a bill at the victim's URL, and the money goes to the account of the same name on the thief's ledger. A grant limited to that one bill does not help.

**Promise broken.** Threat model: a wallet cannot "pass for another wallet". Promise 10: "Only a firm speaks for itself."

**Cause.** `Server.listed` (`openpayments/address.go`) maps a URL to the first ledger whose wallet's `api` is a prefix of it. Each firm signs its own `api`, and nothing makes it unique or proves it. `price` (`quote.go`) reads the bill from the true URL, and pays the ledger that `listed` gave. The thief's ledger need only come earlier in the directory.

**The fix.** The server at the URL says whose it is. The public `relay` object of an incoming payment now names its ledger, and the sender pays that ledger,
provided that its wallet lists the URL. `Server.listed` returns every ledger that does, so a thief's listing neither takes the money nor shuts the victim out.
Clients at a URL that several wallets list share a part of the store that none of those wallets' other clients can fill.

**What it costs.** One more field, `relay.ledger`. A wallet refuses to quote for a bill at a wallet that does not yet send it, and says why, so upgrade receivers first.

**The tests.** Both failed as above, and pass. The second used to accept a refused quote as safe, and now requires that B is paid.
