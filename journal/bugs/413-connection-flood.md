# 413. A stranger's tens of thousands of connections a second delay a wallet's other new connections by seconds

- State: open
- Class: E
- Family: griefers
- Takes: a stranger
- Found by: a review of the known gaps
- Tests: `TestTensOfThousandsOfNewConnectionsDelayNobodyElses`

**How it shows.** On eight cores, one address on the wallet's own machine opened 50,000 empty connections a second. Of 240 payments whose customers made a new connection for each call, 131 were paid within a second, and the slowest took 2.3 s. None failed.
At 6,000 a second all are prompt. A proxy that limits each address's connections stops it.

**Promise broken.** wallet.md: a stranger who sends a flood "is slowed or told `busy`, and nobody else is".

**Cause.** The kernel keeps new connections in one queue, before the wallet can see whose they are. When that overflows it drops everybody's, and a client tries again after a second.

**What was tried.** Eight goroutines that accept [made it worse](../second-attack-review.md). Pacing the accepts had been the first form of this bug.

**A way to fix it.** Have the kernel drop a flooding address's first packets, by a filter on the listening socket. That works only on Linux, and must spare a proxy, whose customers all have one address.
