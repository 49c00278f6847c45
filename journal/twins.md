# Two processes of one connector or notary

**Problem.** A machine freezes, its node is started elsewhere, and the machine thaws. A new connection from a key ends the old one, so each process took the other's links without end.
A connector failed 13 of 50 orders ([2904](bugs/2904-a-thawed-connector-fights-its-successor.md)), and a notary voted twice over ([3020](bugs/3020-a-thawed-notary-serves-beside-its-successor.md)). Neither logged anything.

**Decision.** The directory's address decides, and nobody exits. A process that loses a link calls its own address. If another process answers, that one sends a byte every 100 ms, from its core's turn, to say whether it is ready.
The caller keeps no links while its twin has been ready within 3 s and heard within 0.5 s. It is all in `link/twin.go`, and neither core knows of it.

| Option | What became of it |
|---|---|
| The later start wins, and the other exits. | Built and undone. An old machine that reboots is the later one, and once it was stopped nobody was left to claim. |
| The later to join the log wins, and the other exits. | Built and undone: [3085](bugs/3085-an-old-notary-ends-its-successor.md). |
| The named one wins, and the other exits. | By reasoning: while a host name's change spreads, each may find the other, and both would exit. |
| The named one wins whenever it answers a handshake. | By reasoning: a process whose core hangs, or that is cut off from its ledgers, still answers those. It would silence the successor that was started for just that reason. |
| The named one wins while it says that it is ready. | Chosen. If it is not ready, the two contend as they did before, so no case is left without a process that tries. |

**Cost.** A connector or notary begins one handshake with itself after a link ends, at most once a second, and breaks it off when it sees its own certificate. A node whose links are steady does nothing.

**What it does not do.** If the address leads to neither process, or a firewall keeps one from the other, they still contend. A pair with a standby has ranks, and is left to those.
