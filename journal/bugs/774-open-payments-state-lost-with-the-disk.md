# 774. Open Payments' newer grants, quotes, keys and metadata are lost with the wallet's disk

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestAllThatOpenPaymentsConfirmedOutlivesTheWalletsDisk`

**How it shows.** The wallet comes back with an old or empty disk. Grants, quotes and keys that were made since the copy are gone, so their tokens get 401 and they must be made again. A token without consent that was rotated or revoked since can work again, though it cannot spend.
A lost bill comes back when it is named ([bug 773](773-bills-lost-with-the-disk.md)), but without its metadata. Until then it is missing from lists, and a day after its expiry it can no longer come back, even if it was paid. Its payments stay in history. No money is lost.

**Promise broken.** Data that was confirmed as saved is never lost (P14).

**Cause.** These are written only to the wallet's disk.

**A way to fix it.** None of this has been tried. Keys, and grants with consent, could be written whole into the slots that they already fill. Lists need a numbered roll of each account's bills, which would make their creation take turns.
Metadata can be four times as long as a slot's note, and the ledger should not be able to read it. Quotes and grants without consent would each cost a commit and a slot for good, at any stranger's request.
