# A search for `v-7.1` opened `v-7`

**Found by** reading what uses a verdict's id, while [giving ids one more number](verdict-without-an-heir.md).

**Cause.** The pattern for an id in text ended at the dot. After an upgrade or a handover, the search box led to another incident, which may have cleared, or to none.

**Fix.** It takes the numbers that follow. **Test.** `TestAnIDIsFoundWithItsGeneration`. **Cost.** None.
