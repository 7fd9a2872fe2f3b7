# A fault went a minute without its name after its agents came back

**Found by** one failure of `TestALinkWhoseWitnessesAreGoneIsNeverAllClear` on a busy machine: a link with 20% loss stayed `undetermined`, as refuted, past the test's 90 s.

**Cause.** A finding with no witnesses calls for new ones less and less often, down to once a minute. It kept that pace after its sites were back. Meanwhile it explained their new flows, so they raised no alarm.
If one flow did join the panel, that was too little evidence, and the name was taken back. A new trial then had to start over, with its test for a limit.
So the test always took about 57 s of its 90. On the slowest seed the new trial took the loss for a limit, which cost 21 s more. The failed run itself was not replayed.

**Fix.** A place in the network that is out of sight calls for witnesses every 5 s once steady probes cross it, if its harm hurt all of its flows.

**Figures.** The test's story in virtual time, from the return to the name:

| | seeds | median | most |
| --- | --- | --- | --- |
| before | 300 | 57.5 s | 78.8 s |
| after | 330 | 5.5 s | 7.2 s |

**Test.** `TestALossIsNamedAgainSoonAfterItsAgentsReturn`. Two of its three cases fail without the fix.

**Cost.** A few more draws while a place comes back into sight. Targets, vigils and findings that share flows with an earlier one keep the slow pace.

**Failed.** At first the rule held for any harm. A new tester gave a link loss on a fifth of its flows: the first flows to come back were often spared, and it was `cleared` on 2 seeds of 21 and had no name on 5. Such harm now keeps the slow pace, and those seeds are named as before. Sixty real clusters on three cores showed only overload, and that run was stopped.
