# A command whose connection broke did not try the next server

**Found by** an independent check of the operator's tools.

**How it showed.** A command ended with EOF or a reset when its node died, though other servers were listed.

**Cause.** It went on only after `no_quorum`.

**Fix.** It also goes on when no answer comes, under the same `Hopscope-After`. A list, a move or `retire-site` then takes effect at most once, and a revocation can be repeated.

**Not changed.** That header does not bind `add`, `remove` and `replace`. Their node may have been silent for an hour, so a repeat could undo a later change. They stop, and say that they may have taken effect.

**Test.** `TestACommandWhoseAnswerIsLostGoesOnIfARepeatIsSafe`.

**Cost.** If the first try took effect, the repeat was refused, until [tries got one name](repeat-overtaken-by-itself.md).
