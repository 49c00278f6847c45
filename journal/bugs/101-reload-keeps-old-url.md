# 101. After a wallet's api URL is changed and reloaded, its Open Payments goes on using the old URL

- State: open
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestAReloadGivesOpenPaymentsTheWalletsNewURL`

**Seen at ccfae1d** (real processes): "the reload succeeded ... It went on making, and checking signatures for, URLs under" the old address; 1 of 1 run, 0.2 s.

**How it shows.** A provider changes its `api` as the guide says, and the reload succeeds. The wallet still hands out URLs under the old one. By the code, other wallets then refuse its bills, as at no wallet of this network, and requests signed for the new URL fail. A restart mends it.

**Promise broken.** guides/keys.md, "Change an entry": edit it to change "a wallet's `api`", and reload. operations.md: a reload takes the directory "whole, or not at all".

**Cause.** `Open` (`openpayments/server.go`) copies the URL into `Server.api` once. `Notify` stores each new directory, and never updates that copy.

**A way to fix it.** Read the URL from the current directory each time. Or have `Node.Reread` refuse that change as needing a restart, and say so in the guide; the test allows both. Not tried. Stored grants hold the old URL in their `Identifier`, so they will stop working either way.
