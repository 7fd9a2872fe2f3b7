# A command was overtaken by its own first try

**Found by** an independent check (model-run) of [the fix that repeats a command](command-loses-its-answer.md).

**How it showed.** A list, `retire-site` or a move took effect, and its answer was lost. The next server said "another command changed", and the command exited 1.

**Cause.** Each node gave its try a new ticket, so the state could not tell a repeat from a rival.

**Fix.** All tries send one random `Hopscope-Command`. A node hashes it with the author, subject, count and content into the command's `Origin`.
The state already keeps the last 1,024 of those for each subject. An overtaken command that is among them succeeds, and changes nothing, even if a later one has replaced it.

**Considered.** To compare the list in force with the one sent says nothing once a later command has come, or a retired site is back.

**Tests.** `TestARepeatOfACommandThatTookEffectSucceedsAndChangesNothing`, `TestOnlyTheTriesOfOneCommandShareAnID`.

**Cost.** One optional header. A program that does not send it gets 429 as before.
