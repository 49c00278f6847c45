# 5390. A token that may only read checks names, and can stop a customer's named payments

- State: fixed
- Class: C
- Takes: a token with the scope `read`
- Found by: an independent trial (G39)
- Tests: `TestOnlyATokenThatMayPayAsksAboutAnotherProvidersCustomer`

**How it showed.** Such a token was refused a name check, but learned the same from a quote with a `receiver_name`. After 30 wrong names, the sender that it had named could pay nobody there by name.

**Cause.** The table of scopes let `read` ask for quotes, which the manual lists under `pay`.

**The fix.** A quote needs `pay`. To refuse only quotes with names would not have done, since one to an account that does not exist uses up a try as well.

**Cost.** A program that asked for quotes with such a token needs one with `pay`.
