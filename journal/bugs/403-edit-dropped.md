# 403. An operator's edit of an entry is dropped without a word

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestAnEditIsSignedOrRefusedButNeverDropped`

**How it showed.** In three ways, each with the real commands.

| The operator | What happened | Now |
|---|---|---|
| edits a bound, while the directory has a later entry from another copy | `relay keys sign` signed the directory's, and wrote it over the edit. | It refuses, changes nothing, and says what to do. |
| saves an edit while `relay keys change` pauses | The command wrote over it. | The entry is read after the pause. |
| replaces a wallet whose `api` was edited | `relay keygen --replace` put back a plain `http` URL. | It keeps one that is not plain or is on another host, and says so. |

**Cause.** No command could tell an edited entry from a signed one. They now check its signature.

**What it costs.** An edit of an old copy also stops `relay keys change`, until it is moved aside.

**The test.** It has the first and third ways, and fails without the fix. All three were rerun by hand.
