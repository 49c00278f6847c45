# 3086. A log that was set aside long ago stands for a later one that is given up

- State: fixed
- Class: A
- Takes: a replica whose store is corrupt for the second time, and an operator who moves only that folder away; a second lost disk; a third replica that lags
- Found by: an independent trial
- Tests: `TestAnOutdatedLogStaysSoWhenALaterOneIsGivenUp`

**How it showed.** The three replicas wait, since `replica.corrupt.2` may go further than what is left. It cannot be read, so the operator moves it away. They then go on from the lagging disk, with no restore and in the same era.
Of 703 in confirmed deposits the account has 3, in both of two runs on processes. The wallet was down for the last deposit, so it had no head to show. With no old `replica.corrupt` they wait for a restore, as [promise 3](../../docs/promises.md) says.

**Cause.** It is what the fix of [3030](3030-an-old-corrupt-folder-stands-for-a-lost-log.md) left. One file, `aside-outdated`, spoke for all the folders. `setAside`, in `ledger/disk.go`, removed it for the sake of the new folder, and so the old one counted again too.

**The fix.** The file stays, and names the folders that still count. `setAside` adds the new one before it moves it, and a replica that has caught up empties the file.

**Not chosen.** If it named the outdated ones, a folder would count again when the operator renamed it to `replica.corrupt.old`.

**Cost.** Where that file exists, it is read at each save of the superblock.
