# 19. One replica restored from a backup of its ledger's trial run erases confirmed transfers and mints money

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestABackupOfAnEarlierLifeDoesNotReplaceTheLedger`, `TestADiskOfAnotherHistoryStaysOutEvenIfItIsVouchedFor`, `TestNobodyCopiesFromADiskOfAnotherHistory`, `TestReplicasThatStartAmidCrashesAreOfOneHistory`, `TestAnOperatorGetsALedgerOutOfDoubtByTheGuide`, `TestMarkerFilesBecomeASuperblock`

**How it showed.** After a trial, the operator emptied all three data folders and went live with the same keys. Later one replica was restored from a backup of the trial, and rejoined without a word. When it next led, a deposit was gone and the play money was real. If the trial had reached a higher term, the ledger hung.

**Cause.** The two histories had the same genesis digest, and their terms and indexes both began at 1. So different entries at one position were taken for the same.

**The fix.** Each start of a replica already had a random number, its *life*. A new disk now keeps, before its first entry, the lives of all who answer its first survey and all that they have kept: its *founders*. Any two disks of one history have a founder in common. Two that have none do not count each other's answers or copy from each other, and an empty disk that hears from both waits. The replica keeps its data, and its log and `/readyz` name [the guide's section](../../docs/guides/ledger.md#empty-a-disk-of-another-history).

A replica that is vouched for used to skip the survey, and would have got round this. It now waits for good answers from a majority, without which it could do nothing anyway.

Restoring a whole ledger from a backup also forks its history. The guide's steps for that remove `founders`, so the restored ledger takes new ones. We did not agree an ID in the log's first entry, as that could not be renewed so, and disks that exist would have had none.

**What it costs.** While such a disk is in place, a sound replica that restarts waits too, as it does when a peer is down. `Standing` and `Fetch` have a new field, and a disk has a new file. A backup made before this release has no founders, and can still pass for any history. Nor is a fork noticed if the operator rolls a majority of the disks back and leaves out the guide's step.

**The tests.** The first showed the bug, on real processes. Without the fix: "the ledger confirmed 500 in A:1 and nothing in A:4, and now answers 400 and 1000000", and with the higher term "has not answered for 20 s". With it the two sound replicas go on with every transfer. The next four are deterministic. The last runs the guide's commands on real processes, with a backup from the branch that a restore gave up.

**What a tester of the fix found.** A replica that was upgraded, put back and upgraded again kept founders that its peers had never heard of, and was taken for another history.
A disk now takes founders only in a survey that no replica of the earlier release answers. The last test failed before that, and passes; so does the case on real processes of both releases.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
