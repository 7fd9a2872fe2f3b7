# Maintenance windows are a list, and the log marks their verdicts

**The problem.** The manual muted a provider's work by a silence on the `asn` label. An alert keeps its first labels, so that also muted a fault elsewhere. Webhooks had no way at all.

| where to decide | outcome |
| --- | --- |
| In the notifier, at each post | Not built. Alerts are a function of the history of changes, so removing a window would have rewritten past episodes, and readers of the API would not see the mark. |
| In the solver | Not built. Work changes no probe, and severity and `site` are added only later. |
| As an answer is committed | Chosen. Entering and leaving a window are changes like any other, so a fault that outlasts the work pages with no code of its own. |

Windows are stored as a fifth list, and not as a new kind of entry. That gives them the lists' confirmation, revocation and salvage. `add` and `remove` rewrite the list under the command's count, so of two edits at once one is refused and none is lost.

Harm that has no place yet still pages. Holding it back would delay every unrelated fault during any window.
