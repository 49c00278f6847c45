# 340. If every wallet restarts while a connector is down, a payment in `auto` mode goes universal

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the threat model's list of what is not defended
- Tests: `TestAnOutageDoesNotMakeAutoUniversalThoughEveryWalletRestarts`

**How it showed.** The only connector with an atomic route is down, and every wallet restarts, as after a power cut. Half a minute later, an `auto` order is priced as universal. The API promises that an outage does not do that.

**Cause.** Wallets kept listings only in memory, and learned those of an absent connector from each other. A connector that no wallet can tell of is given up after 30 s, or it could stop every fallback by staying silent.

**The fix.** Each wallet keeps connectors' listings in the file `listings`, and syncs it within about a second of a change in a connector's pairs or trust. A starting wallet takes them as hearsay: it checks their signatures,
a later listing replaces them, and it passes them on to wallets that have lost their disks. So one wallet's disk is enough.

**What it costs.** A new file, of the format "wallet listings". No payment waits for it, and a wallet carries on if it cannot be read or written. It is written at most once a second, or once a minute if only delays have changed. Speed was not measured.
If a connector has gone for good, `auto` payments that only it could make atomic now fail until it is taken out of the directory, also after a restart. If every wallet loses its disk, no wallet has heard of the connector, and it is given up as before.

**The tests.** The test runs real nodes in one process, and puts their clocks forward. Without the fix it says "the order would be universal". With it the quote is atomic or unavailable throughout, and atomic at the end.
