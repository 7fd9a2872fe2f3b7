# Maintenance windows are a list, and the log marks their verdicts

**The problem.** The manual muted a provider's work by a silence on the `asn` label. An alert keeps its first labels, so that also muted a fault elsewhere. Webhooks had no way at all.

| where to decide | outcome |
| --- | --- |
| In the notifier, at each post | Not built. Alerts are a function of the history of changes, so removing a window would have rewritten past episodes, and readers of the API would not see the mark. |
| In the solver | Not built. Work changes no probe, and severity and `site` are added only later. |
| As an answer is committed | Chosen. Entering and leaving a window are changes like any other, so a fault that outlasts the work pages with no code of its own. |

Windows are stored as a fifth list, and not as a new kind of entry. That gives them the lists' confirmation, revocation and salvage. `add` and `remove` rewrite the list under the command's count, so of two edits at once one is refused and none is lost.

Harm that has no place yet still pages. Holding it back would delay every unrelated fault during any window.

## A segment across the link

A window first held only a claim that lay wholly inside it. But a first name is often a segment, so work on the very link still paged. On Linux routers, 3% loss was a segment for its first two readings, 4 s apart, and then the link.

| a segment that lists the window's link | outcome |
| --- | --- |
| Pages, as before | Announced work pages whenever its first name is wide, and for good where no probe narrows it. |
| Is held | An older fault on the next link would stop paging as the window opens. |
| **Is held if its harm began during the window** | A fault on the next link is muted only if it begins during the work, and only until the segment narrows or the window ends. |

The log's state applies windows, so a node that replays an earlier release's entries must mark them as that release did. The rule is therefore a field that new windows get, and needs no test of the entry's version.

## One provider at one site

A provider's notice is about one city, and a window for its AS muted the rest. `--asn` with `--site` holds what the AS's window would, while only that site has seen the harm.

We first thought of the verdict's `site`. That is set only at the site's first router, since any site's replies may cross a link further on. It would have missed the provider's own router in that city, which is what most work is on.
The cost is that a fault deep in the provider, which only that site's flows cross, is held too. It pages once a second site suffers.

On Linux routers the first version did not hold the site's own uplink. The provider had numbered it, so the verdict allowed for an unseen network there, and an AS's window holds no doubtful border. A window at a site now passes over that one doubt.
