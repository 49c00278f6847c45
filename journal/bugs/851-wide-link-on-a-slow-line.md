# 851. A wide link lets one hostile member rob a connector on a line of under 1 Mbit/s

- State: fixed
- Class: A
- Takes: a hostile member, and a slow line
- Found by: a tester of the fix of bug 801
- Tests: `TestAClaimCrossesASlowLineInTime`

**How it showed.** A thief paid itself 200,000.00 through a connector, from a ledger of one replica. Just before the deadline it sent 200 one-cent payments the other way, each with the longest route, and then claimed.
The connector's claim was behind a megabyte of escrows. At 900 kbit/s it came too late, in 3 runs of 3. No release had this bug.

**Promise broken.** A connector whose outgoing escrow executed can claim the incoming one, however much others send (P3).

**Cause.** The fix of [bug 801](801-batch-against-a-universal-payment.md) let a connector have 1,024 requests of a kilobyte unread, where it had 32 of up to 9 KB. The replica had promised to read faster, but the line was no faster.

**The fix.** The wide link is gone: see [bug 854](854-batch-on-a-wide-link.md). At most 32 requests are unread again, and [their bytes have a limit too](852-long-routes-on-a-slow-line.md).

**The test** keeps a line of 900 kbit/s full of long routes, and bounds a claim's wait. The test that was written for the wide link went with it.
