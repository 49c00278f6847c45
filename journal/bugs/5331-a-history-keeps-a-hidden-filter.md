# 5331. The console's history keeps a filter that it does not show

- State: open
- Class: B
- Takes: plain use: filter a history, leave the page and come back
- Found by: an independent trial (G33)
- Tests: none

**How it showed.** The fields were blank, but the list still had only what the earlier filter picked.

**Cause.** The filter outlives the page, and the form was drawn empty.

**The fix that we would try.** The form is drawn with what was typed for the filter that is in force.
