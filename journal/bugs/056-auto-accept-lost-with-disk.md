# 56. A customer's confirmed "auto-accept off" is lost with the wallet's disk, and the wallet signs for it again

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAConfirmedRefusalOfAutomaticAcceptanceOutlivesTheWalletsDisk`, `TestTheLastOfManyChoicesIsFoundWithAnEmptyDisk`, `TestAnOldFolderChangesNoChoiceAfterTheUpgrade`

**Seen at ccfae1d** (real nodes in one process): "auto_accept is true, and a payment that the customer never accepted is paid", with an old disk and an empty one; 1 of 1 run, 0.5 s. With its disk kept it passes.

**How it showed.** At a wallet whose default is to accept, a customer turns that off and is told that it is saved. The wallet comes back with an old or empty disk. It signs for the next payment unasked. Confirmed data is lost, but no money.

**Promise broken.** None: promises.md lists it as not promised, "That a wallet's own settings outlive its disk". It is the loss of a confirmed write, and it fails towards signing.

**Cause.** `choices.save` (`api/choices.go`) writes only `choices.json`. Nothing tells a wallet that the file is old or missing.

**The fix.** A choice is saved on the ledger before it is confirmed, as the note of a voided slot of the customer's own account (`receive/choices.go`). A slot is filled once, so an account's choices are numbered.
The wallet finds the last one before it first acts on an offer to that account, or says what the account has chosen, and its stream brings any that follow.
Every call fills a slot, even if it changes nothing, so that a command of an earlier process that is still on its way cannot overrule it.
What a wallet tells senders about standing consent is only a hint, and does not wait for the read. If it is wrong, one prompt payment is declined and may be tried again.

**What it costs.** Each account's first offer after a start waits for one read of the ledger, or a few if it has chosen often. A starting wallet serves only once it has read the choices for the offers that it has found.
A choice takes a commit, and needs the ledger to be up. The effect on speed was not measured. The note is a new format, which an older wallet ignores.
`choices.json` is now only read, for accounts with no choice on the ledger. At first it was not copied there, which was bug 277. Offers also waited behind choices that were being saved, which was bug 275.
The simulator's wallets still have their choices preset in memory, so it does not run this code.

**The tests.** The first test failed without the fix with an old and with an empty disk, and passed 5 runs of 5 with it. So did the other two, which failed 3 of 3 without it.
`TestAWalletCarriesOnFromACorruptDisk` expected the choice to be lost, and now expects it to be kept. `lab/check` no longer excuses a choice that went with a disk.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
