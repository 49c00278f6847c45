# A theft is a restore of the wallet's rows

**Problem.** A restore may lose any later change to a row, and a thief of the wallet's key may write any row. The store marked such rows as doubted, but gave their values all the same, and each reader had to remember the mark.
So the rows were mended one at a time, as each was found: grants and bills (1268, 2658), then fees and names, while holders ([2762](bugs/2762-a-thiefs-settings-stand.md)) and choices ([2486](bugs/2486-a-thiefs-auto-accept-stands.md)) stayed open.

**Decision.** One table, in `wallet/state/kinds.go`, gives each prefix a fate for a restore and one for a theft. The store withholds the value of a doubted row unless its fate is harmless, and refuses to write a row whose prefix is not listed.

| Fate | The row's value | Examples |
|---|---|---|
| Suspended | is withheld until somebody confirms it. | Tokens, grants, choices, names, fees |
| Rebuilt | is withheld until the wallet has written it again from the ledger. | Holders, places in the history |
| Harmless | stands. | Indexes, and rows that name the restore or theft for which they count |

A reader that forgets gets an empty value, which each already had to take for a spoilt row. One that must show the row for confirming asks for it by another name, `Stated`.

## Options

| Option | Why not |
|---|---|
| Hide a doubted row altogether. | It was the first plan, and is unsafe. Several readers ask only whether a row exists: a hidden outgoing payment would be made again, and a hidden choice would fall back to a default that accepts. So the row is found, and only its value is withheld. |
| Check the prefixes in a test that reads the source. | Keys are built in many ways. A refused write fails every test of a new row, with a message that names the table. |
| Have the ledger date each row, and doubt only those since the theft. | It needs a new format, and the time of a theft is its victim's guess. |

Going through the table found two rows that nobody had thought of. A thief could write Open Payments' note of a restore on a ledger that had had none, and could mark the core's [backfill](marks-in-the-core.md) as done. Both are now withheld.

## Holders

This row has no safe empty value, so it stands until it is rebuilt. The wallet replays the audit log, where each reopening and each pooled closing gives [its holder's number](named-holders.md).
That runs beside payments, since the log has every deposit too and may be long. Only its last page is read while other changes of accounts wait.

A row that agrees with the log is kept as it is, because its holder's bills bear its exact cursor. Any other is replaced, and bills then go by their dates.

**A wrong guess.** We first left the number out of the deed, to spare a field, and counted the closings that had no key. But a repeat is logged too, so the count could differ from an honest row. `lab/life` then revoked a key that nobody had used, and a holder lost its own payments ([3561](bugs/3561-a-revocation-renumbers-a-holder.md)), in one long life of the first eight.
The last release's deeds have no numbers, and are still counted. That is exact for reopenings. If a pooled account's row disagrees, its holder gets a number that nobody has had, and returns of its earlier payments fail as `holder_in_doubt`.

## Choices

Two earlier tries suspended choices, and were undone because the guide's test under load saw honest payments refunded. The wrong guess was that a suspension must refuse. An offer can wait, so a confirmation after a theft now accepts the offers that have waited for it.
The default needs no suspension, since each load sets it from the configuration. So a wallet that accepts for everybody carries on as before, and only customers' own choices cost a word.

## What the table does not end

A thief's deletions are [open bug 3560](bugs/3560-a-thiefs-deletions.md).

We expected the table to end [2418](bugs/2418-a-restore-revives-credentials.md) too, and it does not. A grant was suspended until its confirmation already, and whoever confirms cannot know which of its tokens was the last. The provider's token in a process that has slept is no row at all.
