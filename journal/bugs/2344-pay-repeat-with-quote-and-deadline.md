# 2344. A true repeat of `relay pay --quote --deadline` gets `key_reused`, though it was paid

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F44, on the unchanged programs of 4ac16274. A true repeat of `relay pay --quote --deadline` gets `key_reused`, though it was paid.

**What was tried.** No fix has been tried yet.
