# 2100. `national` with standbys never becomes ready on 240 cores

- State: open
- Class: D
- Takes: 8,100 processes that start together on 60 machines of four cores
- Found by: a benchmark
- Tests: `TestANationalNetworkWithStandbysStarts`

**How it shows.** `lost-machines --on national` was started once, at fc7a29c5. Over four minutes later every machine was full, with no payments, and the driver had given up on the first wallet's API.
Connectors took some 50 cores, replicas 40 and the tunnels 37. Ledgers lost their leaders, and standbys took over. One machine had 59,000 connections, and had dialled 525,000.

**The cause** is not known. Without standbys, the same network is ready within a minute or so. So many connections suggest that waiting nodes link to far more peers than they use.

Its test needs a machine of 240 cores, and has not been run.
