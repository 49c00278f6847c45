# 60. After a wallet goes back to a very recent disk, a grant that can spend is missing from its holder's list

- State: open
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAGrantThatCanSpendIsListedAfterAnOldDisk`

**Seen at ccfae1d** (real nodes in one process): "the holder was shown 0 grants, and one that it was not shown has then spent 50002 cents"; 1 of 1 run, 0.2 s.

**How it shows.** The disk goes back to when a grant was asked for and not yet allowed. The holder, who did allow it, now sees no grant to end. The client can still spend, within its limits. The window is narrow: the grant is listed again at its first use, and is swept if unused ten minutes after it was asked for.

**Promise broken.** guides/application.md: "The account's holder lists and ends grants". Promise 8: a node catches up before it answers.

**Cause.** `Server.Grants` (`openpayments/token.go`) filters by the state on the disk, and only then calls `catchUp`. A grant that the disk has as `asked` is dropped, although the ledger has the act that issued it.

**A way to fix it.** Catch up first, and filter afterwards. Tried: the test passes. But anybody can ask for thousands of grants on an account, and each would cost a read of the ledger. So do it only once, for those that were `asked` at the start.
