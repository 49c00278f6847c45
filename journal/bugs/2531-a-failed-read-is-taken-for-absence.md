# 2531. A file that cannot be read is taken for one that is not there

- State: fixed
- Class: A
- Takes: one failed read
- Found by: a review
- Tests: `TestNoFailedReadIsTakenForAbsence`, `TestALogThatCannotBeReadIsNotTakenForNone`, `TestABackupThatCannotBeLookedAtIsKept`, `TestAMemoryThatCannotBeReadIsNeitherForgottenNorWrittenOver`, `TestAFolderThatCannotBeListedIsNeitherMarkedNorPassedOver`

**How it showed.** A review of 4ac16274 listed the places that drop the error of a read. Tests with a failing disk then showed the harm in the first five of these.

| Where | What one failed read did |
|---|---|
| A restore | It left out the replica's own log, which may be the longest, or missed its mark of corruption. |
| `ledger found` | It marked a used folder for a first start. |
| A ledger's backup | It deleted the only finished backup after a swap that was cut short, or claimed a stranger's folder. |
| The directory's memory | The node forgot the identities and revocations that it remembered, and wrote over them. |
| An upgrade | It marked a folder that was too new, skipped a step, or went on for good without a customer's noted choice. |
| A replica's start | It missed the mark `corrupt`. |
| A notary's backup | It wrote over another notary's mark of ownership. |
| A connector | It was ready without the ledgers on which it had traded. |

**Cause.** A read has three results: found, absent and unknown. These knew two.

**The fix.** For `files.Exists` and `files.List`, only "does not exist" is absence. Each site now returns the error. The connector goes on claiming, and is unready.
A test parses `internal/`, and rejects a read whose error is only dropped or compared with nil, unless its function is listed with the reason why that is harmless. It goes by names and not by types, so a new helper that reads must be added to its pattern.

**Cost.** Some starts, backups and restores now stop with an error where they went on.
