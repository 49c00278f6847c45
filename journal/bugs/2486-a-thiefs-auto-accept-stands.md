# 2486. Automatic acceptance that a thief of a wallet's key turned on stays on after the revocation

- State: open
- Class: C
- Takes: the theft of a wallet's key
- Found by: CI
- Tests: `TestAutomaticAcceptanceThatAThiefTurnedOnEndsWithTheRemedy`

**How it shows.** A customer who had chosen to be asked is paid without being asked. This is a remainder of [bug 1268](1268-rows-outlive-a-theft.md).

**What was tried.** That bug's fix first suspended every customer's choice until the provider confirmed it. CI then failed `TestFirmsAssembleAndChangeANetworkByTheGuides`: honest payments were refunded, where the guide promises that they carry on through a change of keys. The wallet also logged a restore that had not happened.
To stop every merchant is worse than to accept money unasked, so that part was undone. On a ledger that was ever restored, a theft still suspends the choices.

**A way to fix it,** not tried. Doubt only the choices that the ledger saved after the time of the theft. That needs the ledger to date each row, since a thief can write any date within one.
