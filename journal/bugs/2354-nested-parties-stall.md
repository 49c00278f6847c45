# 2354. One customer's oversized `parties` stall the wallet for all

- State: open
- Class: C
- Takes: a hostile customer
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F54, on the unchanged programs of 4ac16274. One customer's oversized `parties` stall the wallet for all. With four such, two thirds of others' payments were refused.

**What was tried.** No fix has been tried yet.
