# A revoked admin's upload took effect

**Found by** an independent check of the operator's tools.

**How it showed.** A list whose upload began before its author was revoked replaced the targets 10 s after.

**Cause.** The credential was checked when the request began, and a large body may take minutes. Imports and batches had the same gap.

**Fix.** A [command](held-up-commands.md) carries its author's id, and the state refuses it if that is revoked when it is applied. So the order in the log decides, with no window.
Evidence is checked again once its body is read. A revocation is no command: it holds however late it comes.

**Tests.** `TestACommandDiesWithItsAuthorsCredential`, `TestAnUploadThatIsHeldUpUndoesNothing`.

**Cost.** None beyond the command's entry.
