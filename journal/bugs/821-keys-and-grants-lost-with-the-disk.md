# 821. Open Payments' keys, grants with consent and metadata are lost with the wallet's disk

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestAKeyOutlivesTheWalletsDisk`, `TestAGrantWithConsentOutlivesTheWalletsDisk`, `TestAHolderListsAndRevokesAGrantThatTheDiskLost`, `TestABillsMetadataOutlivesTheWalletsDisk`, `TestAPaymentsMetadataOutlivesTheWalletsDisk`, `TestTheLedgerBringsBackNoGrantThatAnEarlierTokenAllowed`, `TestWhatOnlyTheLedgerKnowsOfOpenPaymentsStands`

**How it showed.** After an old or empty disk, newer keys and grants got 401, those grants' payments could not be read, and bills and payments came back without their metadata. This was part of [bug 774](774-open-payments-state-lost-with-the-disk.md).

**Promise broken.** Confirmed data is not lost (P14).

**Cause.** The ledger had only that a key had changed, and what a grant had done.

**The fix.** The ledger has them whole, encrypted with a key that is derived from the provider's token (`openpayments/sealed.go`). So it cannot read them, and changing that token still ends every key and consent.

- A key is in the slot of its change. The ledger also has a list of each account's key IDs.
- A grant's terms are written before it goes on its account's roll. The first request that needs a lost grant takes back all of that account's, and reads their acts.
- Metadata goes in the slot that its bill or payment already fills, if it fits.
- After an upgrade, an earlier release's keys and grants are written in the background.

**What it costs.** A grant with consent, and a new key ID, each take one more commit and slot, or several if they are long. A bill's or a payment's slot grows by its metadata, up to 2 KB, even for a stranger.
A token, a receipt or a wallet address that the disk does not know costs a read of the ledger. Each start reads one more slot for each grant and key, in the background.
After a lost disk, requests for an account's grants time out or get 503 until all their acts are read, and so does paying a quote under a new grant. With 400 payments under one grant, 50 ms each way from the ledger, that took about 5 s. It grows with the payments, and faster with the grants ([bug 895](895-lost-acts-read-one-at-a-time.md)). An offer to a bill that such a grant made waits too. Other accounts' offers do not, since [bug 870](870-older-bills-answered-one-at-a-time.md).
The notes are new formats. The release before ignores them, and ran on the same folder afterwards.

**What it does not cover.** See bug 774. An empty disk now believes the ledger, so it is no safer than an old one if a restore has just taken a revocation or a withdrawal ([bug 642](642-ledger-and-disk-back-together.md)).
The fix also brought bugs [823](823-long-series-locks-out.md), [824](824-withdrawn-key-left-off-the-list.md) and [825](825-lost-disk-then-a-restore.md), and left [826](826-key-from-after-a-restore-lost.md). All four are fixed.
If the provider goes back to an earlier token, a disk that never saw the change takes back what that token allowed.

**The tests.** The last guards the fix itself, and the one before calls code that the fix added. The others fail without the fix. On real processes, keys, grants, their spending and metadata came back after an old disk and an empty one, also after upgrades from the last two releases.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
