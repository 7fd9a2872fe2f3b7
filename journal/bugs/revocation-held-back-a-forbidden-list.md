# Any revocation held back an old do-not-probe list

Found by an independent tester of the operator's tools.

**How it showed.** After `cluster recover`, the operator revoked an unrelated reader. The returning voter then did not hand over the do-not-probe list that 14f837d had saved, and the cluster had none.

**Cause.** Earlier releases saved no author, so any revocation might be the author's. That caution is the wrong way round for a list that protects third parties.

**Fix.** Such a list applies in spite of revocations if it forbids all that the cluster's does. It must still descend from the cluster's, so that a ban which was lifted does not return.

**Test.** `TestAStrayListWithNoAuthorMayOnlyForbidMoreIfAnyoneWasRevokedSince`. It replaces a test that wanted this very list to stay out, and checks that for the lists that can do harm.

**Cost and limits.** A revoked operator's old list can stop probes until the list is set again. Other lists with no author still stay out after any revocation, and are left in the folder: a revocation names no role.

**Weighed again.** An independent check had an admin forbid `0.0.0.0/0` under 14f837d, and revoked that admin after a recovery. Salvage put the list in force. The rule stays: the list was confirmed while its author could still set it, and it ends all probes, which pages as blindness. A cluster with no list probes those who asked not to be, and nobody is paged.
