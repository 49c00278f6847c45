# 7304. The console wipes a payment's ID from its search field within a second

- State: fixed
- Class: E
- Takes: plain use
- Found by: CI
- Tests: `internal/console/browser/run`

**How it showed.** The browser's test of a read-only console failed once, on a busy machine. It had filled in an ID and pressed the button, and no search followed.

**Cause.** The page is drawn again each second, and an element is replaced if its `id` has changed. But a form's properties give way to its fields, and this form has a field named `id`. So it never equalled its fresh self, and was replaced with an empty one. The test passed whenever no redraw fell between its two steps. A person would have had a second to paste and press.

**The fix.** The comparison reads the attribute. No other field has the name of a property that the redraw uses. The test now redraws between its two steps, and fails every time without the fix.
