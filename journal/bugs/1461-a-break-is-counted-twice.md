# 1461. The outside check counts a settled break twice if its ledger is restored twice

- State: fixed
- Class: E
- Takes: a run of the outside check that restores one ledger twice
- Found by: a developer
- Tests: none in Go; the command below

**How it showed.** `lab/check/setbacks.py --seed 7 --seconds 1 --rate 30 --only restore:C:2 restore:A+C:2` failed `breaks_match_accounts`: "the suspense account differs from the report". The transfers and the breaks agreed, by hand.

**Cause.** The fault is the check's. `aftermath.breaks` joins the reports of all restores, and a closed break is in each later report of its ledger.

**Fix.** A line that an earlier report has, unchanged in every field, is counted once. The record of a run that had failed this way then passed, and all 34 lies were still caught.

The same run had 16 atomic refunds that were late, one by 10 s and before any restore. It shared four cores with a run of the tests, and that was not traced. With four cores to itself, the same seed had none.
