# 417. A dozen hostile wallets can keep a notary from voting for others' payments, which then take the slow path

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a review of the known gaps
- Tests: `TestWalletsThatTellOneMemberDoNotKeepItsVoteFromOthers`

**How it showed.** Twelve wallets, whose ledgers vouch for them, each tell one member alone of made-up payments. That member then did not vote for an honest wallet's batch of 50. With one such wallet it did.
The batch went by the log, so it was later, and was still decided: `TestWalletsThatSplitTheirBatchesCannotFillACommittee` shows that within a second, with forty of them.

**Promise broken.** notary.md: "Whoever makes a lot of work delays only itself".

**Cause.** A member keeps room for 8,192 payments that it has voted for and that have no verdict, and each caller may take half of what the others leave. The other members take up a payment that only one was told of slowly, so the places are held for long.

**The fix.** A further 2,048 places are divided equally among the wallets, as the room for undecided payments already is. Whatever the others hold, a wallet may have 2,048 ÷ the number of ledgers, and at most 128. At first those places were taken out of the 8,192, which caused [bug 680](680-three-wallets-keep-a-vote.md).

**What it costs.** A member may hold up to 10,240 such payments.
Under this attack a wallet has only its part, which is 51 payments at a time in a network of 40 ledgers. What it sends beyond that still goes by the log.

**The tests.** The test failed before the fix, and passes. By hand, over the same modelled log, 12, 24 and 40 wallets took all that they could, with and without asking for votes, and all members still voted for an honest batch of 40. It was not run on real processes.
