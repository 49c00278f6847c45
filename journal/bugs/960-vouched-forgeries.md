# 960. A wallet whose ledger vouches for it keeps the notaries checking false consents

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a run of the tests on crowded cores
- Tests: `TestALedgersWordDoesNotPayForItsWalletsForgeries`, `TestMadeUpPaymentsDelayNobody`

**How it showed.** Two ledgers vouch for all their wallets' made-up payments, and each of those has seven false consents. On eight idle cores other customers' payments then took a median of 0.5 s.
With a third of each core taken, a tenth of them took 0.77 to 1.19 s or more, and two runs of five broke the test's limit of one second. No money was at risk.

**Cause.** A forgery was charged only to the rate at which its sender's answers are let in, and only once for all its false signatures. By then 32,768 checks were waiting for each wallet, and its ledger's word paid for them all.
So every member ran one full job after another, of the dearest checks that there are, and each honest signature waited for one.

**The fix.** The checks of a false answer are charged to the payments that are taken on trust, and a wallet that is in debt there can start no new payment, whatever its ledger says. So a forger gets about one job a second.
The debt stops at a second, or a wallet that was broken into would wait for minutes afterwards. That was not enough, since forgeries that were still in line renewed the debt: see [bug 974](974-debt-outlasts-the-thief.md).
A signature that a deadline waits for is still checked at once, and so is one for a payment that the member knows.

**What it costs.** Nothing for an honest wallet, which verifies each consent before it submits it. A forger's genuine payments wait with its false ones.

**The tests.** In the first, on a simulated clock, each member checked all 7,020 signatures within half a second without the fix. With a third of each core taken, the attack's 90th percentile was 0.28 to 0.47 s in three runs, and 0.66 and 0.75 s in two more while the host's other cores were overloaded too.

**What is left.** A ledger that asks about the made-up payments gets its wallet's forgeries checked in spite of the debt: that is [bug 973](973-asked-forgeries.md).
Made-up payments with genuine signatures still take all the processors that there are: that is [bug 414](414-flood-on-two-cores.md). On eight idle cores the other six forms' 90th percentiles were 0.26 to 0.69 s. With a third of each core taken, one of them failed in one run of two.
With the host overloaded as well, those with faulty members and with different vouched payments failed nearly always, at up to 3.0 s, with this fix and without it.
