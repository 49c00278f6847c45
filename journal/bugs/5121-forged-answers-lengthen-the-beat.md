# 5121. One wallet's forged answers put the whole network on a long beat

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: an independent trial (G12)
- Tests: `TestOnlyAnswersThatALedgerHasCountedLengthenTheBeat`

**How it showed.** On an idle network, a wallet that no payment crosses sent the notaries 2,000 made-up answers a second under a false signature. Everybody's lone payments took 90 ms at the median, where they had taken 9. With the fix they took 14 ms.

**Cause.** A notary chooses the beat by the rate of answers, and counted them as they came, from anybody.

**The fix.** An answer counts only if its wallet's ledger has told of an arrival for it. Each wallet has 64 a second more, since a ledger does not tell of fewer.

**Other ways.** Counting only once the signature is checked does not help, since a wallet can sign what it has made up. Counting whatever a wallet with any credit sends fails too: a forger's answers wait unchecked, so its credit is never spent.

**Cost.** Repeats no longer keep a beat up beyond those 64 a second, and a sudden load at one wallet has its beat only once the ledger has spoken. We have not measured either at full size. A wallet whose ledger lies for it can still lengthen the beat, as it could with real payments.
