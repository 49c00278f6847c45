# 2353. The console shows a dead wallet as up, advises a thousand times the amount, and shows old prices and impossible quotes

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `internal/console/browser/run`, `TestTooManyDecimalsAreNotAdvisedAsThousands`

**How it showed.** This is finding F53, on the unchanged programs of 4ac16274. The console shows a dead wallet as up, advises a thousand times the amount, and shows old prices and impossible quotes.

**Causes and fixes.**

| What was shown | Cause | Now |
|---|---|---|
| A killed wallet with a standby was up | One report was kept for a member's two nodes | Each node has its own state, and its own button in the demo |
| "Opened" for an account that existed | The wallet takes that for a repeat | The wallet names those that it left as they were. Only commas part names. |
| Advice to write 12345 for 12.345 | The small reading was offered though it was no amount | It is refused as too fine. The commands had the same mistake. |
| An old price after a reload | Prices were read from the files at the start | They are asked of the connector's desk |
| An atomic quote, and a calm header, with no quorum of notaries | Nothing looked | Both say so, if the console has a notary's token |
| A quote for a frozen or short sender | Nothing looked | The account is read with the quote. A short one is only told so, since a bank may allow an overdraft. |

The header also shows all its troubles at once, a stray `%` draws a page, and no address is capitalised. A failure's message still names `max_cost`, which is true, though it is the API's word.

**Cost.** While somebody watches, the console asks each connector twice a second, where it asked once.
