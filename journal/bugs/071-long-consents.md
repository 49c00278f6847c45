# 71. Dust with long consents makes a wallet deliver other customers' timely accepts too late, so they are refunded

- State: open
- Class: B
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestDustWithLongConsentsCostsNobodyElseAPayment`

**Seen at ccfae1d** (real processes): "accepted 3.9s early, and refunded: deadline_passed", for 11 of 80 and 13 of 81 honest payments; 2 of 2 runs on 4 cores, 76 s. The control, with the same dust and short consents, loses none.

**How it shows.** A connector and a wallet park 30,000 cents for an account that accepts automatically. Each names seven consents with paths of 32 hashes. The connector gives 5,000 a second. Another merchant at that wallet accepts its offers at once, and one in seven is refunded. The test's deadlines are 4 s.

**Promise broken.** wallet.md: one who "sends a flood is slowed or told `busy`, and nobody else is".

**Cause.** `Receiver.submit` charges 1 for every answer, though these have over 7 KB of hashes each. So the backlog forms beyond the wallet's fair queue, where a customer's answer must wait behind it. That is probably in the links, which notaries read at a limited rate of bytes; the place was not measured.

**A way to fix it.** Charge `submits` by size. Tried in a rough trial: nothing was lost, and the slowest payment took 0.2 s. Choose the unit so that honest consents keep today's rate, which the trial does not. Also refuse an invitation that names one requirement twice.
