# 2323. Opening accounts gives two people one account, and renames an existing customer, with exit 0

- State: fixed
- Class: A
- Takes: plain use
- Found by: an independent trial
- Tests: `TestOpeningNeverRenamesOrSharesAnAccount`, `TestOfOpeningsAtOnceOnlyOneGetsTheAccount`

**How it showed.** This is finding F23. A file of new customers had one account twice, and one that was an old customer's. All were "opened", and the last name won.

**Cause.** `open` meant open, reopen and rename at once. It also read and wrote in separate steps, so two calls could mix.

**The fix.** The caller says which it means. `open` refuses an account that exists, unless the call is a repeat, which it reports as unchanged. An account that is named twice is refused. Changes take turns, and a name is saved before its account opens.

**Cost.** Scripts that reopened or renamed with `open` must say `reopen` or `rename`. Two openings with the same name, or with none, cannot be told from a repeat, so the second is "unchanged" and not refused.
