# Following outcomes: streams and webhooks

**Problem.** Three readers follow a wallet's outcomes: streams of events, webhooks and bills. Each had faults of one kind, which was not knowing where it stood.
A stream had no place until its first event. Webhooks kept theirs in a file, read all of history a page at a time, and stopped for everybody once 1,024 were refused. All three guessed whether the ledger had gone back, from landmarks, witnesses and tails.

**Decision.** There is one way to follow, in `wallet/outcomes`: the wallet's own stream for what ends from now on, and history only for what lies before. A cursor that a restore has lost resumes where the eras part.
Webhooks remember one thing, in rows: the stretches of history that they owe.

| How webhooks remember | An outage of a day | One customer's million failures | New outcomes behind a backlog | A lost disk |
|---|---|---|---|---|
| A cursor and 1,024 debts, in a file (as it was) | nothing | stop everybody's | wait | all are sent again |
| A row for each failure | a row for each payment | fill the quota | wait | nothing |
| A cursor for each account | a row for each account | stop that customer's for good | wait | nothing |
| **The stretches that are owed** | **one stretch** | **some 3 bytes each, or none if they are in a run** | **go at once** | **nothing** |

The table is reasoned. The script that showed the fault, with 1,100 events that the endpoint rejects, now gets another customer's outcome.
On real processes, a wallet was killed ten times under load, five of them with its disk deleted, while the endpoint failed one call in twenty. All 18,507 outcomes came, each under one ID, and 433 came again. None of the 2,000 from before the kills came again.

## Stretches

The set starts as all of history. An outcome owns the positions that lead up to it, and they go when it is delivered. So failures in a row stay one stretch, with no merging.
The same set is the cursor, the debts, the gap while the wallet was down, and whatever there was no room for. New outcomes come from the stream and have five tries. Passes read the rest from history, and try each once.

That is also why a busy, distant ledger cannot outrun webhooks (bug 874). With a single cursor, even a reader that joins the stream must first catch up, and can fail to. Here a backlog is only another stretch.

A pass has three rules, each for a case that the first draft got wrong on paper.

- It waits for a sender's places, or a healthy backlog would be read again for every 128 that were sent.
- It passes over a sender whose places have not moved for 2 s, or an endpoint that hangs on one customer would hold up the others' backlog.
- It rests after 1,024 failures in a row, or a dead endpoint would get the whole backlog at each pass. It rests only briefly if anything else is being delivered.

**What is left.** One ledger's outcomes have 16 places, so an endpoint that takes 50 ms gets 320 a second from it. The rest are set aside and come later. A pass reads each stretch's pages again, so a provider that never fixes its endpoint pays for that every 30 s.
`410` pauses every webhook for an hour, and not for good as the standard has it, since nobody is there to switch them on again. The status is not in the console.

## A stream's place

The first idea was a line with only an `id`. A browser takes that. **npm's `eventsource` 4.1.1 drops it,** since its parser forgets an ID that comes with no data. Real data would break every reader that parses each `data:` line as a payment, our own old client among them.
So a caller that sends `Accept: text/event-stream` gets an event of the type `place`, whose data is the bare field `data`, with no colon. A standard parser dispatches it to nobody, and a reader of lines does not see it.
With that package, on real processes, a stream that had seen no event outlasted a killed wallet and a stopped ledger, and got the payment that followed.

The Go client takes its place from a header. It first read the opening line, which hung on every server that sends its headers alone, as two tests' wallets do.

A stream with no cursor sends nothing, not even its status, until the wallet has a place. Otherwise its reader could see it open, lose it, and have nowhere to resume from.
An `EventSource` gives up for good at any status but 200, and tries again after a broken connection. So it is never told `busy`: its connection is broken.

## Eras

A cursor between where an era parts from the last and where its own cursors begin may be a lost change's, and resumes from the parting. That needs nothing on the wallet's disk.
One piece of the old code stays, in 20 lines. A restore may keep a *tail* whose cursors lost changes had too. A reader resumes by the highest cursor that it has seen, which the tail would never raise, so a stream tells it under the unused cursors just below the new era's.

Webhooks need no rule at all. Their rows are in the same log as the outcomes, and go back with them.

**A cursor of an abandoned era.** At first we left a cursor from a history whose clock was far ahead to the ledger, which lifts its cursors above every head that it is shown. With those heads lost, that brought [bug 667](bugs/667-wrong-cursor-inside-a-skip.md) back.
Now a cursor that lies too far into the unused ones to be a lost change's goes back over every restore.

## Tests that went

Most of these pinned the wallet's guesses, on a ledger that went back without a word.

| Test | Its promise is now held by |
|---|---|
| `TestOneBadBitLosesNoWebhook` | `TestAnUpgradeRepeatsNoWebhookAndLosesNone` |
| `TestAnUpgradeRepeatsNoWebhook` | `TestAnUpgradeRepeatsNoWebhookAndLosesNone` |
| `TestOutcomesKeepTheirIDsAcrossAnUpgradeAndALostDisk` | `TestAnUpgradeRepeatsNoWebhookAndLosesNone` |
| `TestAnOfferFromBeforeTheFirstRecordKeepsItsIDAfterALostDisk` | `TestOffersKeepTheirIDsAcrossAnUpgradeAndALostDisk` |
| `TestOutcomesArePostedAfterTheLedgerIsRestored` | `TestWebhooksGoOnInANewEra` |
| `TestAnOutcomeAfterARestoreHasAnIDOfItsOwn` | `TestWebhooksGoOnInANewEra` |
| `TestAnOutcomeAfterARestoreHasAnIDOfItsOwnThoughTheWalletLostItsDiskToo` | `TestWebhooksGoOnInANewEra` |
| `TestARunningWalletPostsTheTailOfASurvivorsLog` | `TestARunningWalletPostsATail` |
| `TestAStreamResumedFromBeforeARestoreMissesNoLaterOutcome` | `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart` |
| `TestAStreamMissesNothingThoughTheWalletLostItsDiskAtARestore` | `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart` |
| `TestAStreamResumedFromBeforeASkipGoesOnFromItsCursor` | `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart` |
| `TestAResumedStreamTellsOfTheTailOfASurvivorsLog` | `TestAReaderGetsEveryChangeThatItMayLackOnceFromAnyCursor` |
| `TestAStreamResumedByACursorThatTheTailHasTooTellsOfTheTail` | `TestAStreamGetsThroughATailAnEventAtATime` |
| `TestAStreamGetsThroughATailFromACursorThatItHasToo` | `TestAStreamGetsThroughATailAnEventAtATime` |
| `TestAnOpenStreamTellsOfATailThatIsNoShorterThanWhatWasLost` | `TestAStreamGetsThroughATailAnEventAtATime` |
| `TestAnOpenStreamTellsOfTheTailOfASurvivorsLog` | `TestAStreamGetsThroughATailAnEventAtATime` |
| `TestAStreamGoesBackOnlyToWhatTheWalletWitnessed` | `TestAReaderGetsEveryChangeThatItMayLackOnceFromAnyCursor` |
| `TestAStreamGetsPastASkipThatTheWalletDidNotSee` | `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart` |
| `TestAFollowerThatIsTwoSkipsBehindGoesBackForTheFirstTail` | `TestAReaderGetsEveryChangeThatItMayLackOnceFromAnyCursor` |
| `TestARetellingCanBeResumedAtEveryChange` | `TestAReaderGetsEveryChangeThatItMayLackOnceFromAnyCursor` |
| `TestAnOpenStreamRepeatsNothingAfterSkipsThatLostNothing` | `TestAnOpenStreamGoesOnIntoANewEra` |
| `TestAStreamThatWaitsOutTheRecoveryKeepsItsCursorBehindTheTail` | `TestAStreamThatWaitsOutARestoreMissesNothing` |
| `TestALaterSkipDoesNotHideWhereTheWalletSawTheHistoriesPart` | `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart` |
