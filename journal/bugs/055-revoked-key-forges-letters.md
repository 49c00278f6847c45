# 55. With a wallet's revoked key, a thief can still pay that wallet's customers in any other sender's name

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestARevokedKeyCannotPayInAnothersName`, `TestAnUnrecordedEscrowIsNotBelievedIfAThiefCouldHaveMadeIt`, `TestAKeyThatIsTooOldToBeRevokedBringsNoOfferAfterATheft`, `TestALetterToOurStolenKeyNeedsItsOriginsProposal`

**How it showed.** B's wallet revoked a stolen key, and everybody heard of it. The thief then paid B:1 with a letter that named A:7 as the sender. The wallet accepted, and listed it so. The money was the thief's own, but the sender and memo were false.

**Promise broken.** promises.md 10: "A revoked key opens no link and starts no payment".

**Cause.** A letter's secret is shared, so the reader's key can write one too. The wallet and the connector tried every key that they had held, and checked only the writer's.
The wallet could not simply refuse its revoked key, since its offers and its history were judged afresh at each reading, and would have gone too.

**The fix.** What the wallet took before the revocation now stands on its record: see [bug 52](052-history-rewritten.md). Any other letter is not believed if it is sealed to a key that may have been stolen when its escrow was prepared (`believes` in `receive/letters.go`).
That also holds for an escrow that the thief has claimed by itself, which is listed as a plain transfer from the account that paid it, and for a settled escrow under the writer's stolen key.
An entry revokes only the keys that it still lists, so after a theft a key that is too old to be listed counts as stolen too (`Entry.Stolen`).
A connector forwards under its own revoked key only what the origin has proposed, or locked, over its own link.

**What it costs.** An honest attempt that is sealed to the old key, and reaches its reader after the revocation, is refunded and made again.
At first this fix also rewrote the payments that an earlier release had taken, which was [bug 460](460-upgrade-rewrites-history-after-a-theft.md).

**The tests.** The first, on real processes, failed without the fix and passes with it. The others were written with the fix. `TestAStolenKeyBringsNoOffer` is unchanged: its escrow is no later than the theft.
