# 873. A wallet whose syncs hang does not exit at SIGTERM

- State: fixed
- Class: E
- Takes: a rare fault
- Found by: a tester of the clients
- Tests: `TestAWalletStopsThoughItsDiskHangs`

**How it showed.** Each of a wallet's syncs was held for 20 s. It had not stopped 25 s after SIGTERM, with Open Payments or without. No loss was seen. This is bug 781, for a wallet.

**Promise broken.** At SIGTERM a wallet finishes for up to 2 s, and exits (P70).

**Cause.** A wallet waits for all that writes its files: its shell's jobs, some goroutines beside them, and the Open Payments store.

**The fix.** Once it has finished what it had in hand, it waits a second at most, logs a warning and exits. That is as safe as a kill.
The limit is in `admin.Serve`, after which the process ends. What is abandoned may hold a store's lock, so a wallet that runs inside another program still waits.

**What it costs.** A slow disk may lose what the wallet had yet to sync, as at a kill. An error that would have come after that second is not reported.

**What it does not cover.** A system call that even a kill cannot interrupt keeps any process from being reaped.

**The test.** It fails without the fix and passes with it. On real processes the wallet now stops after about a second, with Open Payments or without, and starts again.
