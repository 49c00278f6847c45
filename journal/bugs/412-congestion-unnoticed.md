# 412. Wallets go on admitting payments into a congested network, until most miss their deadlines

- State: open
- Class: E
- Takes: plain use
- Found by: a review of the known gaps
- Tests: `TestACongestedNetworkKeepsThoseLetInPrompt`

**How it shows.** [Across three sites](../many-machines.md#three-sites-with-protocol-2), at 20 million payments an hour, the tunnels were full and two runs of four paid only 55% and 67%. Every escrow settled in the end, but those runs were not audited.
The test offers a real gate twice what a modelled network carries, with no wait for a CPU. After 20 s it holds nothing back, and a payment takes 21 s. With a strained CPU the same gate keeps that to 0.6 s.

**Promise broken.** wallet.md: a wallet narrows its admission window under overload.

**Cause.** The window follows payments' delays only while the wallet has [a reason for care](../gate.md#when-to-take-care): a strained machine, a busy thread, a restart, or notaries that are behind. Congestion need cause none of them. Otherwise it grows by a quarter every 100 ms.

**A way to fix it.** Not tried. Delay alone cannot be the reason, since the gate would then shut on a slow ledger, where holding back gains nothing, and any connector that stalls could shut it.
The wallet needs to tell delay that grows with its own load from delay that does not, for instance by the round trips of its links against their least. That must be measured on a throttled network, for which there is no recipe on one machine.
