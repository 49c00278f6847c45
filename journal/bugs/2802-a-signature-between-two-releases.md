# 2802. A receiver that was told `paid` is not paid after a restore, if only its sender's wallet had been upgraded

- State: fixed
- Class: A
- Takes: the loss of the receiver's ledger within moments of a universal payment, while that ledger and its wallet have the release before and the sender's wallet has this one
- Found by: an independent trial
- Tests: `TestACallerOfAnEarlierReleaseIsRefusedAndNamed`, `TestAnOriginClaimsNothingOnABareSignature`

**How it showed.** [Bug 1004](1004-paid-before-the-signature-had-left.md) came back, for as long as one provider had upgraded and another had not. It was shown in the simulator, and then beside the released program.

**Cause.** Since [bug 2403](2403-paid-on-a-bare-signature.md) an origin claims only with the last ledger's word, which an earlier ledger does not give.

**The fix.** A leader now says in its greeting that it gives that word. An origin takes a bare signature only for a ledger whose own leader has not said so.
A wallet promises such proofs when another links to it. If it does not, the origin greets its ledger at once, while that can still answer.

**A wrong belief.** We had argued that there was no fix, since a cheat can pass for any release, and the only ledger that could tell is silent. But it can be asked before it falls silent.

**What remains** is [bug 2814](2814-a-ledger-and-its-wallet-differ.md).

**Cost.** The fix of bug 2403 covers a ledger's receivers only once that ledger is upgraded. Until then its wallet can do what it could in the release before.
A message on each link between wallets, and links to the replicas of each ledger whose wallet has not been upgraded.

**Since `relay/4`** two releases [do not link](../one-version.md), and that fix has been deleted.
