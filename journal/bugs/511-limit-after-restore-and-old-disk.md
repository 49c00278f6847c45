# 511. After a restore of the ledger and an old disk of the wallet, a grant can spend more than its limit

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestALimitOutlivesARestoreAndAnOldDisk`, `TestGrantsAndBillsCountWhatReconcilingPutsBack`, `TestARestoreRevivesNothing`

**How it showed.** A grant that is limited to 100 is allowed two payments of 55, in either of two ways.

- It pays, the ledger is restored to before that, and the wallet's disk then goes back too. The restore has given the first 55 back to the account, but a receiver on another ledger keeps it.
- It pays 3, and both the ledger and the wallet's disk go back to before that. It pays 55. The wallet is then given a disk from just after the payment of 3. Here both payments of 55 come out of the account.

**Promise broken.** Even after an old disk, no limit is exceeded.

**Cause.** The fix of [bug 392](392-gap-in-acts-after-a-restore.md) fills a lost payment's place among the grant's acts with a token, so the ledger no longer has its amount. In the second case the disk knows another act under the same number, and the wallet checks only that the ledger has one there.

The same cause brought a rotated or revoked token back, and hid a grant from its holder when the disk knew its place on the roll as another's.

**The fix.** Each act names the digest of the one before, and the store keeps the digest of a grant's last act and the ID of its last payment. After a start, a grant is not used until the ledger has shown both.
If it cannot, the wallet reads all the grant's acts, and counts each payment that it lacks. It then writes as new acts the payments that the ledger lacks, with their outcomes, so that no disk sends them again (`openpayments/mend.go`).
A revocation on either side stands, and of two tokens the later does. The disk no longer says how far a roll has been read: each process reads it from the start.

**What it costs.** Acts and stored grants have new JSON fields. An earlier release skips them, and takes a payment that was written again for a repeat of the token, as it would have written itself.
Each start reads one more payment for each grant, and each account's whole roll; a new grant's first token waits for its account's roll.
At the first start after the upgrade, and after a restore that touched it, a grant's acts are all read once. Its requests wait for that: 0.4 s for 2,000 acts, on one machine with a lone replica. Over a slower link they may time out until it is done.
A payment that a restore gave back to the account still counts against its grant, since its receiver may have kept it.

**Later.** A tester found ways round this fix and two wrong totals: bugs [555](555-unopened-account-stops-mending.md), [556](556-revoked-grants-quote-paid-twice.md), [557](557-rotated-token-after-two-restores.md), [558](558-upgrade-counts-shared-payment-twice.md), [559](559-late-payment-in-wrong-period.md) and [640](640-gap-under-a-running-wallet.md).
A payment that neither the ledger nor the disk has is [bug 642](642-ledger-and-disk-back-together.md), which is open.

**The tests.** Each failed without the fix, and passes with it. They run whole nodes in one process. The case that first showed the bug was rerun once on real processes, and the second payment was refused. One more run upgraded from 7ff0a5e at a restore, went back, and upgraded again, and this release had the right total each time.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
