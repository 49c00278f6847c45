# 2100. `national` with standbys never becomes ready on 240 cores

- State: fixed
- Class: D
- Takes: 8,100 processes that start together on 60 machines of four cores
- Found by: a benchmark
- Tests: `TestANodeThatHasJustTakenOverOnFullMachinesIsGivenTime`, `TestALinkOutlastsASilenceOnALineThatKeepsLosingPackets`, `TestAWalletsAttemptsDoNotGrowWithThePeersThatItCannotReach`, `TestASuccessorGreetsItsPartnersCallersAtOnceAndTheRestSlowly`, `TestNodesThatAnnounceThemselvesDoNotAllCallTheSameMembers`

**How it shows.** `lost-machines --on national` was started once, at fc7a29c5. Over four minutes later every machine was full, with no payments, and the driver had given up on the first wallet's API.
Connectors took some 50 cores, replicas 40 and the tunnels 37. Ledgers lost their leaders, and standbys took over. One machine had 59,000 connections, and had dialled 525,000.

**Cause.** Each waiting connector linked to every replica of every ledger, and each node that took over dialled every wallet.

**The fix.** A waiting node now [watches only its firm's ledgers](../standbys-watch-their-own.md), and a first start greets nobody. `ring-of-two` with standbys, which was not ready in 100 s on ten cores, now is in 37 s.

**A storm of takeovers.** On 288 cores, 32 of 36 machines then became ready, but only after three minutes in which pairs kept trading places. [Three causes](../a-fault-at-peak.md#the-storm-of-takeovers) have been removed. On one starved machine, 99 takeovers of live nodes became 1.

**That did not cure it.** On 288 other cores, at 5c2276d9, takeovers nearly ceased after two minutes, but after four most nodes were still not ready. On the one machine that we looked at, the tunnel that carries all its traffic took a whole core.
In the earlier run, a machine that stayed behind had repeated three million SYNs, against 0.2 million other packets. So the likely cause is that dials which time out are repeated as fast as the network can carry them. Starting the standbys a minute after the rest has not been tried.

**The collapse, on one machine.** With a limit on packets, `small` with standbys does the same. Dials were only a part: ended links, searches for detours, echoes and takeovers each answered a lost packet with more.
And every node that had met nobody in 2 s called the same eight members, which may be why a few machines stayed behind. [The journal](../full-lines.md) has the changes, their numbers and their cost. The small network now starts on lines where it did not.

**On 288 cores, with the first of those changes,** the SYNs were gone, but pairs traded places 75 times a second on full machines. A leader now [goes by its machine's idle time](../full-lines.md#full-machines), and a takeover does less work.

**It then started three times of three,** on 36 machines of eight cores. At 3e679d8d the last takeover came 56 s after the first node, with 3,789 in all for 3,400 pairs, and the network carried 50 million an hour with a p99 of about 650 ms. We did not try 60 machines of four cores again.
Its marked test needed 240 cores on one machine, was never run, and could not tell a failed start from a later failure. It now marks [what is left](8080-two-lost-machines-make-a-large-network-late.md).
