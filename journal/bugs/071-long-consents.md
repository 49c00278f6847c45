# 71. Dust with long consents makes a wallet deliver other customers' timely accepts too late, so they are refunded

- State: fixed
- Class: B
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestDustWithLongConsentsCostsNobodyElseAPayment`

**How it showed.** A connector and a wallet parked 30,000 cents for an account that accepts automatically, each with seven consents of the greatest length. Another merchant at that wallet accepted its offers 3.9 s early, and one in seven was refunded.

**Cause.** The wallet paced its answers by their number, but a notary's link reads only so many bytes a second. These answers had over 7 KB each, so the backlog formed beyond the wallet's fair queue, and the merchant's answers waited behind it.

**The fix.** Answers are also paced at 8 MB a second, in bursts of 4 MB, which is half of the least that a link allows. The backlog then forms in the wallet, where senders take turns and a customer's own answer waits for nobody.
An invitation may still name one requirement twice, since seven different ones would cost an attacker no more.

**What it costs.** Each answer is encoded once more. A wallet whose answers average over 840 bytes now sends fewer than 10,000 a second. Speed was not measured.

**The tests.** At ccfae1d, 11 of 80 and 13 of 81 honest payments were refunded. With the fix none was, and the slowest took 0.2 s, while 20,877 pieces of the dust were paid. The test is the case that first showed the bug.

**What a tester of the fix found.** Dust that its holder accepts through the API is not paced: that is [bug 208](208-dust-accepted-by-hand.md). The first form of this fix also let such answers run up a debt that stalled every automatic acceptance,
and 61 of 81 were refunded. They are no longer charged to that account, and in one run 2 of 80 were.
