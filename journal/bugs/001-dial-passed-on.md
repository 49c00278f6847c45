# 1. Any member can cut two others' link by passing on a dial, and so rob an honest connector

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAMemberCannotRobAConnectorByPassingOnDials`, `TestAMemberThatIsDialledCannotCutTwoOthersLink`

**Seen at ccfae1d** (real processes): "H gained 30000000 cents of honest C's money, and has all its own back"; 2 of 2 runs, 40 s. The link test: "nothing that the wallet sent in 5 s reached the notary"; 2 of 2, 6 s. The controls pass.

**How it shows.** H has a ledger's replicas dial it, and passes the bytes to connector C's port. C takes these for new links from the replicas, ends the real ones, and writes into sockets that H keeps open. H is paid on the other ledger, and C's claim never arrives. H needs no stolen key, no flood and no place on the network's path.

**Promise broken.** promises.md 2: "An honest connector never loses money."

**Cause.** `conn.dial` (`tls.go`) compares the peer's key with the one it wanted only after the handshake. By then it has sent its certificate and signature, so the handshake is complete at C. `Mesh.Handle` drops the old link for the new one. H's kernel acknowledges everything, so the watchdog sees no silence.

**A way to fix it.** Check the key in the dialler's `VerifyConnection`, which runs before its own proof leaves. Keep `introduce` there, for peers with new keys. Tried in a rough trial: both tests and the package's pass. Say in protocol.md that every dialler must do so.
