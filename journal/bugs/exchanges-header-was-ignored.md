# The list of exchanges ignored its header

**Found by** an outside tester (a model).

**How it showed.** Under `prefix,ix_id,name` an exchange was called "26, Example-IX". With the name first the file was refused.

**Cause.** This list was read only by position, though the manual lets any header reorder and add columns.

**Fix.** It uses the reader of headers that the other lists do.

**Test.** `TestAHeaderMayReorderAndAddAnExchangesColumns`.

**Cost.** A new list of three or more columns is refused if its header calls none of them a name.
