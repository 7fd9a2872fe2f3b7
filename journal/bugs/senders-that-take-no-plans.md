# Senders that take no plans got no name, or a way back's

This bug is open.

**Found by** outside workloads, made by a model that wrote none of the code.

**How it showed.** Twelve senders probed 48 fixed flows each, and obeyed no orders. A link before the targets' last router dropped 3%. It was named `return_path` in 2 of 6 runs, which named no link.

**Cause.** Such senders give no hop replies, so a name takes twice the evidence of siblings. Whether that is why these faults got none was not traced.

**What was done.** A way back is now named [only if no place on the way out fits](way-out-named-as-way-back.md). That is not shown to mend this case: our copy of the network never gave `return_path`, even at 14f837d. It gets no name at all.

**Expected to fail.** `TestSendersThatTakeNoPlansGetTheirLinkNamed`, on either outcome.
