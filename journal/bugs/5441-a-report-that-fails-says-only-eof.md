# 5441. A report that fails part of the way through says only "EOF"

- State: open
- Class: E
- Family: tools
- Takes: a statement or an export over a volume that is away
- Found by: an independent trial (G44)
- Tests: `TestAReportOverAMissingVolumeSaysWhyItFails`

**How it showed.** The command failed, as it should, but did not say that a volume was missing.

**Cause.** Reports are streamed. So that a part is never taken for the whole, a server breaks the connection at a late error, and the reason is lost. The wallet's `sendCSV` does that even if it has sent nothing yet. The operator's book and the desk do it after their first 64 KiB.

**The fix that we would try.** Write a report to a bounded temporary file, and send it only when it is whole. A long one must still keep a proxy from timing out meanwhile.
