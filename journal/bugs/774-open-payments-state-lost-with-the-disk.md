# 774. Open Payments' quotes, grants without consent, lists of bills and long metadata are lost with the wallet's disk

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestAllThatOpenPaymentsConfirmedOutlivesTheWalletsDisk`, `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack`

**How it showed.** The wallet comes back with an old or empty disk. No money is lost, but these are:

- Quotes, and grants without consent, that were made since the copy. They can be had again for the asking. Older grants without consent go too, if any such token has ended since ([822](822-token-without-consent-comes-back.md)).
- What became of a request for consent, if its client had not yet fetched its token. The holder must be asked again.
- A lost bill's place in lists, until it is named ([773](773-bills-lost-with-the-disk.md)). A day after its expiry it can no longer come back, even if it was paid. Its payments stay in history.
- Metadata that does not fit beside its bill or payment in one slot of 2 KB. So is a bill's if the provider's token has changed, a payment's whose act a restore took, and all that an earlier release stored.

**Promise broken.** Data that was confirmed as saved is never lost (P14).

**What is fixed.** Keys, grants with consent and shorter metadata now outlive the disk ([821](821-keys-and-grants-lost-with-the-disk.md)), and no token that was rotated or revoked works again ([822](822-token-without-consent-comes-back.md)).

**Cause.** The rest is written only to the wallet's disk. The ledger is the only other place, and it never frees a slot. Anybody can make these records, with no account and no payment.

**The attempt.** We built the writing half of a fix. Each grant, each quote and each bill with metadata was sealed whole into as many slots as it needed, and each bill went on a numbered roll of its account's.
One stranger, with a bare key and 32 connections, then made each kind of record for 4 s. All was real processes on three cores, with three replicas, in one run.

| The stranger makes | As the wallet is | With the attempt |
|---|---|---|
| Grants, padded with 7 KB that JSON makes six times as long | 2,213, and the replica's folder does not grow | 675, and it grows by 42 MB |
| Bills with 7.5 KB of metadata | 2,030, and 0.8 MB | 828, and 9.1 MB |
| Plain bills, at one account | 2,033 | 1,017 |
| Quotes | 1,422, and no slots | 1,522, and a slot each. The growth was too small to see. |

**Why it did not land.** Strangers may have 200,000 records at a time, and each lasts about a day. Even with the best encoding that is some 1.5 GB a day on every replica, for good, and a full ledger takes nobody's payments. That is worse than asking for a token or a quote again.
Quotes alone would be small, but would add a commit and a lasting slot to what is only a question about a price. The roll halved the rate of an account's bills, since they take turns, and puts a shop's behind a stranger's.
With it, the first bill after a restart also timed out, though a better search of the roll would mend that. We did not build the reading half, nor try anything for consents without a token or for bills long expired.

**A way to fix it.** This is no proof that there is none. The ledger would need slots that expire, or the wallet a second store that is replicated. Either is a new protocol.

**The fix.** The ledger has rows that expire, and Open Payments keeps nothing else. A quote is sealed into its URL. Strangers' records are charged by their length, so they take a bounded part of the rows, and for a bounded time. See [Open Payments on rows](../open-payments-on-rows.md).
