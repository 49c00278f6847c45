# 417. A dozen hostile wallets can keep a notary from voting for others' payments, which then take the slow path

- State: open
- Class: E
- Takes: a hostile member
- Found by: a review of the known gaps
- Tests: `TestWalletsThatTellOneMemberDoNotKeepItsVoteFromOthers`

**How it shows.** Twelve wallets, whose ledgers vouch for them, each tell one member alone of made-up payments. That member then does not vote for an honest wallet's batch of 50. With one such wallet it does.
The batch goes by the log, so it is later, and is still decided: `TestWalletsThatSplitTheirBatchesCannotFillACommittee` shows that within a second, with forty of them.

**Promise broken.** notary.md: "Whoever makes a lot of work delays only itself".

**Cause.** A member keeps room for 8,192 payments that it has voted for and that have no verdict, and each caller may take half of what the others leave. The other members take up a payment that only one was told of slowly, so the places are held for long.

**A way to fix it.** Not tried. The room's usual reserve would give a newcomer eight places, which is no use to a busy wallet. Wallets whose batches have lately failed to get a seal could share one part between them, but each would first have had its fill.
