# 56. A customer's confirmed "auto-accept off" is lost with the wallet's disk, and the wallet signs for it again

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAConfirmedRefusalOfAutomaticAcceptanceOutlivesTheWalletsDisk`

**Seen at ccfae1d** (real nodes in one process): "auto_accept is true, and a payment that the customer never accepted is paid", with an old disk and an empty one; 1 of 1 run, 0.5 s. With its disk kept it passes.

**How it shows.** At a wallet whose default is to accept, a customer turns that off and is told that it is saved. The wallet comes back with an old or empty disk. It signs for the next payment unasked. Confirmed data is lost, but no money.

**Promise broken.** None: promises.md lists it as not promised, "That a wallet's own settings outlive its disk". It is the loss of a confirmed write, and it fails towards signing.

**Cause.** `choices.save` (`api/choices.go`) writes only `choices.json`. Nothing tells a wallet that the file is old or missing.

**A way to fix it.** Inscribe each choice on the ledger before answering, under a counted name, since `Wallet.Inscribe` writes a name only once. Read an account's latest before first accepting for it. That costs a read for each account after a start, and `AllAutomatic` needs one mark for the whole wallet. Not tried.
