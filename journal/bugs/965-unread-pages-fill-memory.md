# 965. A stranger that does not read the pages it asks for takes gigabytes of a wallet's memory

- State: fixed
- Class: D
- Takes: a stranger
- Found by: a tester of the fix of bug 941
- Tests: `TestAnUnreadPageStillCountsAgainstItsSource`

**How it showed.** A stranger with a bare key makes 100 bills, each with 7,900 of `<` as its metadata. From one address it asks for their list 20 times a second, each time on a new connection with a small window, and reads nothing.
On real processes the wallet grew from 55 MB to 2 GB in 11 s, where we stopped. Held to 1 GB, it died for lack of memory after 5 s. If the answers are read, it stays at 108 MB.
It grew as fast before the fix of [bug 941](941-long-lists-stop-open-payments.md), and in the last release.

**Promise broken.** P51: no message crashes a node or costs it unbounded memory.

**Cause.** `serve` writes the answer after `admit` has given up the request's place. Each unread page keeps some 9 MB until the write's deadline, 30 s later, and nothing counts it.

**A way to fix it,** not tried. Keep the place until the answer is written. That still lets one source hold 128 pages, so pages may need a smaller room of their own.

**The test** looks at the source's places while its answer is written.

**The fix.** An answer is encoded while its request has its place, without the escapes that made it six times as long. One of over 32 KB then counts in a room of 64 MB, by source, until it has been written. Beyond that the caller gets 429. On real processes the same attack now takes a wallet from 52 MB to 128 MB, where it took one to 1.5 GB in 9 s. See [Open Payments on rows](../open-payments-on-rows.md).
