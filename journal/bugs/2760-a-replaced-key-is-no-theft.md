# 2760. What a thief of a wallet's key file wrote stays in force after `keygen --replace`

- State: fixed
- Class: A
- Takes: the theft of a wallet's machine
- Found by: a review
- Tests: `TestWhatAThiefPlantedIsInDoubtOnceALostKeyIsReplaced`

**How it showed.** A bill that nobody had paid still showed as paid, once the lost key had been replaced and revoked. All the rest of [bug 1268](1268-rows-outlive-a-theft.md) held too, unless the provider went on to `relay keys change --stolen`.

**Cause.** Only a revoked key that the node still held counted as stolen, so that the loss of a machine would suspend nothing. But nobody can know who has a file that is lost.

**The fix.** A replacement counts as a theft. The wallet knows of one by the `rows` lines in its key file.

**Cost.** After `relay keygen --replace` for a wallet, its grants, published keys and open bills wait to be confirmed, its named tokens end, and its kept orders end unpaid. That also happens once at the upgrade, to a wallet that has ever been replaced.
