# 2421. Targets of speed, scale and storage are missed

- State: open
- Class: E
- Family: overload
- Takes: plain use
- Found by: a review
- Tests: `TestPaymentsRoundTheWorldMeetTheirMarks`

**How it showed.** This is item K21 of a review of 4ac16274, which read the journal and ran nothing. The issues' musts are missed: `national` 10 million an hour (100); the power-cut test 0 of 4 (3); `surge` on `meridian` 35% (85); 9.7 KB kept and 23 written (6, 18); `regional` 12 cores and 18 GiB (4, 16); `world` p99 1,598 ms (1,230); CI 18 minutes (12).

**Cause.** Various. Sources: Issues 35 to 40.

**What was tried.** No fix has been tried yet.
