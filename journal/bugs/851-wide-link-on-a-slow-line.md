# 851. A wide link lets one hostile member rob a connector on a line of under 1 Mbit/s

- State: fixed
- Class: A
- Takes: a hostile member, and a slow line
- Found by: a tester of the fix of bug 801
- Tests: `TestAWideLinkPutsNoMoreBytesAheadOfAClaim`

**How it showed.** A thief paid itself 200,000.00 through a connector, from a ledger of one replica. Just before the deadline it sent 200 one-cent payments the other way, each with the longest route, and then claimed.
The connector's claim was behind a megabyte of escrows. At 900 kbit/s it came too late, in 3 runs of 3. No release had this bug.

**Promise broken.** A connector whose outgoing escrow executed can claim the incoming one, however much others send (P3).

**Cause.** The fix of [bug 801](801-batch-against-a-universal-payment.md) let a connector have 1,024 requests of a kilobyte unread, where it had 32 of up to 9 KB. The replica had promised to read faster, but the line was no faster.

**The fix.** The bytes in the link have a limit of their own (`ledgerclient/line.go`). It is never over 256 KiB and one request, which is less than the 32 largest requests were.
On a slow line it is lower still: see [bug 852](852-long-routes-on-a-slow-line.md), which has the measurements and the cost of both.

**The test.** Without the fix, 1,015,993 bytes are in the link, against a bound of 286,720.
