# 330. A payment between two customers of one wallet is never offered if that wallet drops its old key just then

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a developer of the wallet
- Tests: `TestAPaymentBetweenOurCustomersOutlastsOurKeysGrant`

**How it showed.** In `lab/check/known.py --only churn` a wallet changes its key 17 times, and is then reloaded. One atomic payment between two of its customers was prepared 50 ms before the reload, and read after it.
Its receiver accepted automatically, but it stayed locked for 8 s and was refunded at its deadline. This was 1 payment of some 6,000, in 1 run of 1.

**Promise broken.** guides/keys.md: "Do this at any time, under load … payments under way carry on."

**Cause.** The letter's key had left the wallet's entry, so the wallet turned its own escrow away. A sender then withdraws the attempt and makes another, but the ledger takes a bar only for a receiver's key that is still listed, and that had gone too.
Only a payment within one wallet loses both keys at once.

**The fix.** Such a letter needs no grant. If the escrow's payer is the very customer whom the letter names, only this wallet can have prepared it, so any key that the wallet has held will do (`ownLetter` in `receive/letters.go`).

**What it costs.** Nothing that we know of.

**The tests.** The test failed without the fix, and passes with it. It also shows that the same letter is not believed from another payer. The same run of the check then passed, once; the race is too rare for that to show much.
