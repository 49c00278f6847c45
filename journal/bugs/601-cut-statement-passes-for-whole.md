# 601. Over HTTP/1.0, a statement that is cut short passes for the whole

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestAStatementOverHTTP10SaysHowLongItIs`

**How it showed.** A wallet was stopped during a statement. `curl -f --http1.0` exited 0 with 5,795 rows of 8,000, in 3 runs of 3. Some proxies speak HTTP/1.0 to the server behind them.

**Cause.** The wallet shows a failure by closing the connection. HTTP/1.0 has no chunks, so that is also how a whole body ends.

**The fix.** For such a caller the wallet reads the statement once to learn its length and its last cursor, sends `Content-Length`, and reads it again up to that cursor. It keeps none of it in memory.

**What it costs.** Over HTTP/1.0 a statement takes twice the time and twice the token's allowance, and nothing is sent in the first half. A proxy may time out on a very long one.

**The tests.** The test fails without the fix. On real processes curl failed in 3 runs of 3 with the fault, and had all 8,000 rows without it.
