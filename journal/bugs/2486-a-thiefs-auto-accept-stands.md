# 2486. Automatic acceptance that a thief of a wallet's key turned on stays on after the revocation

- State: open
- Class: C
- Takes: the theft of a wallet's key
- Found by: CI
- Tests: `TestAutomaticAcceptanceThatAThiefTurnedOnEndsWithTheRemedy`

**How it shows.** A customer who had chosen to be asked is paid without being asked. This is a remainder of [bug 1268](1268-rows-outlive-a-theft.md).

**What was tried.** That bug's fix first suspended every customer's choice until the provider confirmed it. CI then failed `TestFirmsAssembleAndChangeANetworkByTheGuides`: honest payments were refunded, where the guide promises that they carry on through a change of keys. The wallet also logged a restore that had not happened.
To stop every merchant is worse than to accept money unasked, so that part was undone. On a ledger that was ever restored, a theft still suspends the choices.

It was tried a second time, once fees and names waited for the provider too. The simulator passed, but `TestTheCoreIsToldOfPaymentsThoughAThiefMovedItsCursor`, which pays a customer after a lost key is replaced, failed. It was not kept.
To suspend only accounts' own choices is no better: the guides' merchants have one, and where the default is on, a thief need only delete a choice.

**Why the rows cannot show it.** The thief holds every secret that the wallet had, so it can leave the very rows that a customer's own choice would have left. A wallet that goes by the rows must treat both alike. Unlike a fee, a choice has no value that suits both.

**A way to fix it,** not tried. Doubt only the choices that the ledger saved after the time of the theft. That needs the ledger to date each row and each deletion, since a thief can write any date within one.
