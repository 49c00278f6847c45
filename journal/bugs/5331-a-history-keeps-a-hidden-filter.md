# 5331. The console's history keeps a filter that it does not show

- State: fixed
- Class: B
- Takes: plain use: filter a history, leave the page and come back
- Found by: an independent trial (G33)
- Tests: `TestAHistoryShowsTheFilterThatIsInForce`

**How it showed.** The fields were blank, but the list still had only what the earlier filter picked.

**Cause.** The filter outlives the page, and the form was drawn empty.

**The fix.** The form is drawn with what was typed for the filter that is in force.

**Cost.** None.

**Why it was missed.** The simulator, `lab/life`, `lab/check` and the audit never look at the console's pages, and its browser tests lacked this case.
