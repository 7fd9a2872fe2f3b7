# One event, three pages

**Problem.** Each critical verdict paged by itself. Five storms of 41 to 60 links on 48 agents paged 8, 13, 17, 18 and 46 times in their first 86 s.
The only grouping was a wait of 20 s for a router's second link, after which it paged anyway. The goal is three pages at most, with none delayed, and a page for a fault that has nothing to do with the storm.

## Options

Only the last was built. The others were ruled out by reasoning.

| option | why or why not |
| --- | --- |
| Merge a storm's verdicts in the solver | Each link has its own owner, evidence and repair. |
| Leave it to Alertmanager's grouping | It needs a label that the verdicts share, and a wait. Webhooks have neither. |
| Let the gauges declare a storm before the first name | Names come 4 s after the onset. By then one dead router has rung as many gauges as a storm has. |
| Mute all but the first pages, and promote a muted fault when those end | A repair of the first link would then page for the next, and so on. |
| Let the second page stand for the rest | It has an `asn` label, so a silence on one provider would hide the whole storm. |
| Two pages, and then one storm alert with no labels of place | Chosen. Two faults at once page as before, and nothing waits. |

The rest alert as warnings, so tickets still reach each provider's queue. A page fires until the last fault under it ends, so no fault needs promoting.
The same mechanism covers a second link at one router, or in the same networks, and it replaced the wait of 20 s. Each choice uses only the history before it, so nodes agree with no memory of their own.

## What limits it

Membership goes by `since`, and that is at its worst in a storm, where few flows have a calm past. With a window of 10 s alone, eight storms paged 3 to 5 times in 60 s.
Nearly all pages past the third were for names that came late, with a date that was wrong or marked unknown. An unknown date means "then or earlier", so such a verdict now joins the storm.
The price is that an unrelated fault with no sure date, in the storm's first 2 minutes, gets a warning under the storm's page and no page of its own. [Storms](storms.md) has the figures.

## Wrong turns

- The storm's alert first carried its widest verdict. That had usually paged already.
- A page with a `site` label at first covered nothing without that label. A test then paged for the reverse direction of the same uplink, which had been falsely named; the old wait had hidden that. The two directions of a link now share a page.
