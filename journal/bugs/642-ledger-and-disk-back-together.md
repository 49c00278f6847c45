# 642. If the ledger and the wallet's disk both go back, a grant's later payments and its revocation are forgotten

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestARevocationOutlivesTheLedgerAndTheDiskGoingBackTogether`, `TestARevocationOutlivesARestoreBeforeAnEmptyDiskHasReadIt`

**How it showed.** The ledger and the wallet's disk both go back to before a payment, a rotation or a revocation, and no later disk has mended the ledger in between. An empty disk counts as one that has gone back, since it takes its grants and keys from the ledger, until it has read them ([bug 825](825-lost-disk-then-a-restore.md)). The token works again, and the grant can spend that amount again. The account has had the money back, but a receiver on another ledger keeps it.

**Promise broken.** Even after an old disk, no limit is exceeded and no revoked token works.

**Cause.** Nothing that the wallet can read has a trace of it. It has the same bytes in both of these runs.

| | First run | Second run |
|---|---|---|
| Before | Both backups are made | Both backups are made |
| Then | The grant pays 55, or is revoked | Nothing happens |
| Then | Both are put back | Both are put back |
| A payment of 55 | should be refused | should be allowed |

By reading, a smaller case is alike. If an earlier release gave a grant a token, its tokens have only their times to put them in order ([bug 557](557-rotated-token-after-two-restores.md)). After a restore, and a clock that went back between two rotations, the older may stand.

**What was tried.** Since the wallet cannot tell the two runs apart, it can be right in the first only by refusing in both. A prototype took a grant with consent for revoked if its token was older than a given moment. Neither form was kept, or run on real processes.

| Grants end at | What it fixed | How it failed |
|---|---|---|
| The ledger's latest skip | The revoked token was refused after a restore by the guide. | So was a token that nobody had revoked, after a restore that lost nothing. The marked test still failed: its disks go back with no skip, which looks like a power cut. |
| That, and each start of the wallet | The marked test passed. | 23 other tests of the package failed, among them `TestWhatWasConfirmedSurvivesAPowerCut` and `TestAGrantWithConsentOutlivesTheWalletsDisk`. |

Each trades this wrong answer for the loss of confirmed grants, in far commoner cases: a true vouch also makes a skip. A fix that keeps those grants needs a record outside both disks. The restore guide says to keep the wallet's data folder as it is.

**The fix.** A restore now begins a new era, and every grant, key and open bill from before it is suspended until its holder or the provider confirms it. That is the refusal in both runs which the table calls for, with a way out, and a vouch or a restart no longer looks like a restore. A payment that reconciling puts back counts against each grant that could have made it. Whoever confirms a grant that was revoked in the lost time does bring it back. See [Open Payments on rows](../open-payments-on-rows.md).
