# 1703. Webhooks and a bank's commits cannot be told to pass over volumes that are lost for good

- State: fixed
- Class: D
- Takes: a wallet that is down for longer than the horizon, and the loss of every copy of those volumes
- Found by: reading, while the horizon was built
- Tests: `TestWebhooksGoOnPastAVolumeThatIsAway`, `TestCommitsGoOnPastAVolumeThatIsAway`

**How it showed.** All of a bank's later commits waited behind a volume that was away, and so did every webhook that had been missed or set aside. The list of what is owed never answered.

**Cause.** Both read the history strictly in order, though neither needs that: webhooks and a core's calls may come in any order.

**The fix.** They find the end of the gap by bisection, and go on from there. The gap stays owed, in the wallet's rows, and is sent if its volumes come back. So no command is needed, and nothing is skipped. The list of webhooks refuses a gap as `archived`, and names the cursor beyond it.

A statement that meets a missing volume after its first page still breaks its connection. Its status has been sent by then, and part of it must not pass for the whole.

**Cost.** A row for each of a bank's gaps. While one lasts, the wallet reads it every 5 to 30 s, and logs an error each minute.
