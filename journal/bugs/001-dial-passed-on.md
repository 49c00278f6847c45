# 1. Any member can cut two others' link by passing on a dial, and so rob an honest connector

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAMemberCannotRobAConnectorByPassingOnDials`, `TestAMemberThatIsDialledCannotCutTwoOthersLink`

**How it showed.** A member H had a ledger's replicas dial it, and passed the bytes on to connector C's port. C took these for new links from the replicas,
ended the real ones, and wrote into sockets that H kept open. H was paid on the other ledger, and C's claim never arrived. H needed no stolen key, no flood and no place on the network's path. That broke promise 2.

**Cause.** A dialler compared the answerer's key with the one that it wanted only after the handshake. By then it had sent its own certificate and signature,
so the handshake was complete at C. H's kernel acknowledged all that C wrote, so C saw no silence either.

**The fix.** `Mesh.greet` checks the key inside the handshake, before the dialler's own proof leaves. The Python connector had the same fault, and now makes the same check. [protocol.md](../../docs/protocol.md#links) requires it of every dialler.

**What it costs.** No message or format changes, and no signature is added. The defence is the dialler's: a node of an older release can still have its own links cut in this way, and so cut off whoever it talks to, until it is upgraded.

**The tests.** Without the fix, the attack on real processes ended with "H gained 30000000 cents of honest C's money", and the link's test with "nothing that the wallet sent in 5 s reached the notary".
With it both passed five runs of five. H passed on six dials in each, and C was paid within 7 ms of H.
`lab/connector/test.py` now has the Python connector dial one member and reach another. The handshake completes there without the check, and not with it.
