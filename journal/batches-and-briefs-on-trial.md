# Batches and briefs on trial

[Notaries' batches](notary-batches.md), [small events](small-events.md) and [a connector's stages](connector-stages.md) were read and tested by somebody who had written none of them. Four bugs were found, and all are fixed.

| Bug | What went wrong | Found by |
|---|---|---|
| [1540](bugs/1540-refused-prepare-shown-as-executed.md) | A payer was shown a refused payment as executed. | Reading each caller of the function that gives a tag |
| [1541](bugs/1541-batch-spelled-another-way.md) | One liar could halt a committee. | Asking whether a cache can change the count |
| [1542](bugs/1542-new-entry-in-an-old-block.md) | One liar could make an old block count differently after an upgrade. | Asking what the old release skips |
| [1543](bugs/1543-refused-void-keeps-the-allotment.md) | A connector went on counting money as held. | A new fuzzer |

The first three have one shape: two things that are nearly always equal were taken for each other. Reading found no way to two verdicts, to a late execution or to a timely abort.

## What found nothing

| Trial | Size |
|---|---|
| The simulator, plain and with `--locks`, `--fork`, `--restore`, `--keys` and `--tickets`, before the fixes | 400 seeds of each, from 15,400,000 |
| With `--flood` | 6 seeds |
| A build in which every notary is busy: plain, `--fork` and `--tickets` | 400 of each, from 15,410,000 |
| A build whose streams have a window of one change: plain, `--locks` and `--restore` | 400 of each. In both builds a connector has two places. |
| `lab/attacks`, and the log's slow tests, before the fixes | One run |
| Random logs of version 1, with seals, forgeries and a member short of room, counted by 701b10d5 and by this code | 9,000 blocks and 8,945 verdicts, with every checkpoint equal. `TestOldBlocksCountAsTheyDid` keeps 300 blocks. |
| `FuzzStages` after its find, in which both ledgers say anything about one payment | 20,000 seeds, with no panic and no groundless hand-back |

The nine planted bugs of notaries and verdicts that had been refreshed are all caught: seven by a seed, and two by the story `votes`.

## What is still weak

- The simulator found none of the four. Its twelve orders cannot make a notary busy or fill a stream's window, so the two builds above were edited by hand. Seeds should choose those limits.
- The flood workloads were not run on real processes, and the models were not run again.
- Winding up, and lazy news before a claim, were only read, beyond the tests that they had.
- `FuzzStages` has one payment and two ledgers, and never restarts its connector.
