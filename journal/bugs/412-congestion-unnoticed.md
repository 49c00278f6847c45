# 412. Wallets go on admitting payments into a congested network, until most miss their deadlines

- State: fixed
- Class: E
- Takes: plain use
- Found by: a review of the known gaps
- Tests: `TestACongestedNetworkKeepsThoseLetInPrompt`, `TestASurgeIsCarriedAtCapacityWhereverTheBottleneckIs`

**How it shows.** [Across three sites](../many-machines.md#three-sites-with-protocol-2), at 20 million payments an hour, the tunnels were full and two runs of four paid only 55% and 67%. Every escrow settled in the end, but those runs were not audited.
The test offers a real gate twice what a modelled network carries, with no wait for a CPU. After 20 s it holds nothing back, and a payment takes 21 s. With a strained CPU the same gate keeps that to 0.6 s.

It also shows on real processes, on one machine of eight cores, as root:

    relay-lab workload sites w --rate 300000 --seed 18603 --seconds 60
    lab/scripts/congest 70 relay-lab w run

With the network at 70% of what the load had used, a third of the packets were dropped, and none of the payments of 19 s in a row was paid. Leaders changed, links took detours, and wallets founded committees.
The audit found 1,623 escrows held too long and 97 timely signatures unpaid, but no split payment and no lost money. The last late escrow settled 3 s after the throttle was lifted.

**Promise broken.** wallet.md: a wallet narrows its admission window under overload.

**Cause.** The window follows payments' delays only while the wallet has [a reason for care](../gate.md#when-to-take-care): a strained machine, a busy thread, a restart, or notaries that are behind. Congestion need cause none of them. Otherwise it grows by a quarter every 100 ms.

**The fix.** [The throttle](../overload.md) compares how long payments take with how many were moving ahead of them. If the one follows the other there is a queue, wherever it is, and lateness narrows the window.
If it does not, the route is only slow, and as many may start as before (`TestSlowPaymentsDoNotCloseTheGateOfAnIdleMachine`).

We ran `congest 70` once on `corridor`, at a million an hour with seed 1663, and did not repeat it on `sites`. The audit found no breach, and 87% were paid, with at least 62 of each second's 280. Most of those that started under the throttle waited for seconds at the gate.
