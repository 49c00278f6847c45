# 2814. A receiver that was told `paid` is not paid after a restore, if its ledger was lost half-way through its upgrade

- State: fixed
- Class: A
- Takes: the loss of a ledger within moments of a universal payment, while only one of that ledger and its wallet is upgraded
- Found by: a review
- Tests: `TestACallerOfAnEarlierReleaseIsRefusedAndNamed`, `TestAnAnswererOfAnEarlierReleaseIsNamed`, `TestAnUpgradeOfARunningNetworkLosesNothing`

**How it shows.** It is what remains of [bug 2802](2802-a-signature-between-two-releases.md). A wallet of the release before does not pass on its upgraded ledger's word, so the origin claims nothing.
By reading, an upgraded wallet sends no signature while its ledger gives no word, and an origin that restarts after the loss cannot learn that the ledger gave none.

**Why it stayed open.** In the first case the origin sees just what it sees of the cheat of bug 2403. The second could be mended by sending the bare signature, and withdrawing the wallet's promise of proofs. That was not built.

**The argument, for the first case.** In one run the last hop executes and its ledger is destroyed. In another the wallet declines, sends the same bare signature, and its ledger is out of reach until the earlier hops expire.
The origin gets the same messages in both. If it claims, the second run charges a sender for a receiver that was not paid. So a fix must send it something more, and the wallet's release cannot be changed. Three ways were worked through, and none was built:

- The origin could take a bare signature once the last ledger says that it has been restored. That would pass the test, whose outage lasts 4 s. But a real restore outlasts the hops.
- The ledger could send its word to origins itself, while its wallet is of the release before. It would need a link to every wallet, for the minutes of an upgrade.
- The origin could refuse universal payments to such a provider. That would fail them in every upgrade, to guard against a loss in very few.

**The fix.** The links' version is `relay/4`, so a wallet and a ledger of different releases do not link, and no receiver is told anything while they differ. Every signature that an origin acts on now has the last ledger's word.

**Cost.** [The upgrade stops the network](../one-version.md).
