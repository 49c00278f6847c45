# 2486. Automatic acceptance that a thief of a wallet's key turned on stays on after the revocation

- State: fixed
- Class: C
- Takes: the theft of a wallet's key
- Found by: CI
- Tests: `TestAutomaticAcceptanceThatAThiefTurnedOnEndsWithTheRemedy`, `TestOffersWaitForAChoiceThatATheftHasSuspended`

**How it shows.** A customer who had chosen to be asked is paid without being asked. This is a remainder of [bug 1268](1268-rows-outlive-a-theft.md).

**What was tried.** That bug's fix first suspended every customer's choice until the provider confirmed it. CI then failed `TestFirmsAssembleAndChangeANetworkByTheGuides`: honest payments were refunded, where the guide promises that they carry on through a change of keys. The wallet also logged a restore that had not happened.
To stop every merchant is worse than to accept money unasked, so that part was undone. On a ledger that was ever restored, a theft still suspends the choices.

It was tried a second time, once fees and names waited for the provider too. The simulator passed, but `TestTheCoreIsToldOfPaymentsThoughAThiefMovedItsCursor`, which pays a customer after a lost key is replaced, failed. It was not kept.
To suspend only accounts' own choices is no better: the guides' merchants have one, and where the default is on, a thief need only delete a choice.

**Why the rows cannot show it.** The thief holds every secret that the wallet had, so it can leave the very rows that a customer's own choice would have left. A wallet that goes by the rows must treat both alike. Unlike a fee, a choice has no value that suits both.

**The fix.** [A theft suspends](../kinds-of-rows.md) each customer's own choice, until the customer makes it again or the provider confirms `auto-accept`. The two earlier tries failed because offers that came meanwhile were refunded. They now wait, and are accepted once the choice is confirmed.
The wallet's default stays in force, since it comes from the configuration. Where that is on, a thief can still delete a choice to be asked, which is [open bug 3560](3560-a-thiefs-deletions.md).

**Cost.** One confirmation after a theft or a lost key file, and one at the upgrade of a wallet that has had either. An offer whose deadline passes first is refunded.
