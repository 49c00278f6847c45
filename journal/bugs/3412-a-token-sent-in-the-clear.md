# 3412. "--wallet http://…" sends its token in the clear beyond loopback

- State: fixed
- Class: C
- Takes: plain use
- Found by: an independent trial
- Tests: `TestNoTokenLeavesTheMachineInTheClear`, `TestNoCommandSendsATokenInTheClear`

**How it showed.** A server that stood for a proxy's port 80 was sent the token, and the command gave no warning.

**Cause.** Only a node's own settings were checked. Nothing checked a caller's URL.

**The fix,** for each way in which a secret travels:

| Way | Now |
|---|---|
| The Go client, and so the commands | It refuses `http://` beyond loopback before any call, for a standby too, unless `PlainHTTP` or `--plain-http` is set. |
| A redirect from HTTPS to plain HTTP | It is not followed. Go's own client keeps the token if the host is the same. |
| A wallet that is reached through its folder, by a command or the console | Its file must have `plain_http = true`. |
| The admin endpoint and the desk | The commands now check the file's `plain_http`, as the node does. |
| The console's own address | It must be on loopback, unless `relay console` is given `--plain-http`. |
| Webhooks, and a bank's core with its screening | As before: the settings refuse plain HTTP, no redirect is followed, and the secret only signs. |
