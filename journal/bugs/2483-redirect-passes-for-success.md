# 2483. Behind a proxy that redirects, a freeze is confirmed and not made

- State: fixed
- Class: B
- Takes: a proxy that answers 301, as from HTTP to HTTPS
- Found by: an independent trial
- Tests: `TestARedirectIsNotTakenForSuccess`

**How it showed.** `relay accounts freeze` printed "Froze 1 account.", and the account went on paying.

**Cause.** Go follows a 301, 302 or 303 with a GET. The list of accounts then decoded as a change that refused nothing.

**The fix.** The client fails a call whose method was changed on the way, and names the new address. A 307 or 308 keeps the method, and is followed as before. The clients of webhooks, banks and Open Payments follow no redirect. It costs nothing.
