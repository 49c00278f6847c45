# 2761. An order that an earlier release paid can pay again if a restore loses it

- State: fixed
- Class: A
- Takes: a restore from a backup that is older than an upgrade, and a repeat of a lost order
- Found by: a review
- Tests: `TestABanksLedgerThatLosesWhatAnEarlierReleasePaidWaitsForItsOperator`, `TestAfterARestoreOfAnEarlierReleasesBackupNoKeyIsProvablyNew`

**How it showed.** Three fixes rest on something that this release does when it makes a payment, and that 4ac16274 did not do.

| What that release did not do | So a repeat pays again |
|---|---|
| Mark the key in a bank's core ([2663](2663-earlier-release-left-no-marks.md)) | to a pooled receiver, if the payment is lost before the upgraded wallet has marked it. |
| Tag the order ([2621](2621-credited-twice-after-two-restores.md)) | to a pooled receiver, if every ledger of the payment loses it. |
| Limit a key's time ([2510](2510-fast-clock-key-after-waiver.md)) | after a waiver, if its key is dated over 5 minutes after the restore. |

**Why no node can tell.** Take two histories, in one of which that release paid the order, while in the other it paid a like order under another key. After the restore, no ledger, wallet or connector that answers has either key. The core has only the attempt's ID, which is a digest of a nonce that is lost too.
So the wallet gets the same answers in both, and the order is a repeat in one and new in the other. To refuse it in both is to refuse every key of that kind for good, since a repeat may come at any time.

A backup that is taken once the wallets are upgraded ends the risk.

**A second reading** found that the two histories cannot be told apart, but that "every key for good" claims too much. Three narrower refusals are safe, and none was built.

| Refuse | Why not |
|---|---|
| Only an order that is like a lost posting | The core has the sender, amount and memo, but answers only for an ID. That needs the new call of [2410](2410-a-lost-payment-stays-posted.md), which no released core has. |
| Only while the mirror differs from the pool | Lost credits and debits can cancel. A bank that charges the sender by hand ends the difference, and the repeat then pays twice. |
| For the third row, every key until the waived connector reports | A waiver would then open nothing without `--unknown-keys`, which lets any lost order pay again. |

**What was tried.** The first was then built, on that call. [A trial found](../settling-lost-postings.md#what-the-trial-found) that it moved money wrongly, and it is undone.

**The fix.** The two histories still cannot be told apart, so the ledger no longer [picks one](../earlier-releases.md). No earlier release can link to this one, so a backup in format 4.3 shows that this release made all that was lost, with its marks, tags and limits. A restore records if its backup is older.
A ledger with a pool then takes no new payment, and after a connector's waiver no ledger takes any key for new, until the operator has checked the lost time and run `relay ledger waive --unknown-keys`. A later restore does not end that wait.

The first test of this bug had this release's ledger beside a core that dropped its marks, which no upgrade can bring about. It is replaced by two that restore an earlier format's disk.

**Cost.** One more command after a restore from a backup that is older than the upgrade, or from nothing. A restore that an earlier release made left no such record, and its ledger is open already.
