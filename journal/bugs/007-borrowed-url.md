# 7. A wallet that lists another wallet's URL receives the Open Payments meant for that wallet's merchants

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAWalletThatBorrowsAnothersURLGetsNoneOfItsMoney`, `TestAWalletThatListsAnothersURLGetsNoneOfItsPayments`

**Seen at ccfae1d** (real nodes in one process): "AA:2 got 5000 yen that were meant for B:2, which got 0 of them", and the sender is told state=paid; each test failed 1 of 1 run, 1 s and 2 s; the controls pass.

**How it shows.** A wallet signs a new entry for itself whose `api` is the victim's URL, and runs the ordinary program. The entry spreads by itself. A sender then pays a bill at the victim's URL, and the money goes to the account of the same name on the thief's ledger. A grant limited to that one bill does not help.

**Promise broken.** Threat model: a wallet cannot "pass for another wallet". Promise 10: "Only a firm speaks for itself."

**Cause.** `Server.listed` (`openpayments/address.go`) maps a URL to the first ledger whose wallet's `api` is a prefix of it. Each firm signs its own `api`, and nothing makes it unique or proves it. `price` (`quote.go`) reads the bill from the true URL, and pays the ledger that `listed` gave. The thief's ledger need only come earlier in the directory.

**A way to fix it.** Let the server at the URL say whose it is: put the ledger's ID in the public `relay` invoice, and pay that ledger. Tried: both tests pass. Also require that this ledger lists the URL, and check `receiveAmount`'s asset only then. Merely refusing duplicates would let the thief shut the victim out. `add` in `record.go` also uses `listed`.
