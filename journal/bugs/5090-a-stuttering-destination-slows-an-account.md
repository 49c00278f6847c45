# 5090. One stuttering destination slows an account's payments to other ledgers

- State: open
- Class: E
- Family: overload
- Takes: an account that pays hundreds a second, and a receiver's wallet that keeps stopping
- Found by: an independent trial (G9)
- Tests: `TestAStutteringDestinationLeavesAnAccountsOtherPaymentsPrompt`

**How it shows.** One account pays 150 a second to each of two ledgers, and the wallet of one stops for 1.5 s at a time. The payments to the other then took 3.4 s at the median, where they had taken 0.06, and 818 of 3,600 were refused as `busy`. Another account's stayed quick. The manual says that trouble stays in its lane.
In the test, which has the gate alone, 2,487 of 4,800 orders to the sound ledger are paid within a second.

**Cause.** Credits are earned by lane, but an account's part of them is counted over all lanes. Its payments to the slow ledger fill `Account.moving`, each for up to `MaxTransit`, and `mayMove` then stops its others too.

**The fix to try.** Count an account's part in each lane, with a larger bound on the sum. We have not tried it.
