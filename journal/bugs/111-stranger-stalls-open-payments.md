# 111. One stranger with no account makes every Open Payments payment at a wallet take over five seconds

- State: open
- Class: E
- Takes: a hostile stranger
- Found by: the opening review
- Tests: `TestAStrangersGrantsDoNotStopOthersPayments`

**Seen at ccfae1d** (real nodes in one process): "a payment took 22ms to make. While one stranger keeps asking for grants, it gets: 504 outcome_unknown after 4.1 s; 201 after 6.9 s; 201 after 5.5 s"; 2 of 2 runs, 20 s each.

**How it shows.** The wallet's disk takes 10 ms to sync. One address repeats one signed request for a grant without consent, 128 at a time, well within its rate. An honest payment goes from 22 ms to over 5 s, which is when the official client gives up.

**Promise broken.** wallet.md: "a stranger who sends a flood is slowed or told `busy`, and nobody else is."

**Cause.** `store.do` (`openpayments/store.go`) holds one mutex across each sync, first come, first served, and reads need it too. `Server.enter` lets one address have 128 requests in that queue. So each turn waits about 1.3 s, and a payment takes several. The limit of 500 calls a second prices a call's CPU, and not its sync.

**A way to fix it.** Serve turns at the store by source with a `flow.Queue`, or let one source have only one write waiting. Syncing many batches at once would help too. Not tried. The answers to incoming offers wait for the same mutex, so give the wallet's own loops a turn of their own.
