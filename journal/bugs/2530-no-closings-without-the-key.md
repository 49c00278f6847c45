# 2530. A notary that has lost its key copies none of its old committees' closings

- State: fixed
- Class: A
- Takes: four machines lost in turn, with their keys
- Found by: an independent trial
- Tests: `TestANotaryThatHasLostItsKeyStillCopiesItsOldCommitteesClosings`

**How it showed.** A notary made with `keygen --replace` was ready, and had none of its old committees' closings. It would have copied them only when those retired. Machines lost in turn, with their keys, would so have lost every copy.

**Cause.** Only a seat told the keeper what to copy, and without the key there is no seat.

**The fix.** A charter that names the notary's identity is enough. With no log to say how far the closings go, it takes all that the others have, and asks for more each minute. It is not ready until most have said that they have no more.
`may-stop` still waits at the other members until that committee retires, since it has no member to spare.
