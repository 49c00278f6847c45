# 7721. A gateway never serves from tables that an earlier build made, though their format is its own

- State: fixed
- Class: D
- Takes: a gateway's database, or a dump of one, from before the fix of 7425
- Found by: an independent trial
- Tests: `TestAGatewayUsesOrRefusesTablesFromBeforeTheColumnPaid`

**How it showed.** A gateway that has made a payment is stopped, and the new program is started on its database. It passes the check of the format, says several times a second that it is the active gateway, and never becomes ready. Its log has `column "paid" does not exist`, and the hub is told that it has lost its database, or is standing by.

**Cause.** The fix of [7425](7425-a-return-of-a-return-is-an-invalid-message.md) added a column and an index to `schema.sql`, which is run only on an empty database. It left the format at 1, and converts nothing.
The gateway is new in release 4.4, so this touches only a database that an earlier build of that release made.

**The fix.** The format is 2, so such a gateway says what is wrong. Nothing converts format 1, which no release has written.
