# A link that flapped slowly was cleared once, and never shown again

**Found by** written days in virtual time, while looking into a flapping link that was cleared in its first pause.

| how it showed | cause | fix |
| --- | --- | --- |
| 30% loss for 10 s in every 20 was named, cleared, and then had no verdict, on 2 seeds of 3. | The second trial's dose test ran into the pause and guessed a limit. Its worry waited for that test, and would have passed for an echo of the cleared fault. | Heavy loss on the flows of a name that has just cleared is shown after 8 s, under its old id. |
| It was cleared again in each pause. | Only a trial that saw both ends of a pause learnt it. | A verdict notes when heavy loss stopped, and counts the time until another trial sees it. |
| A link that was down for a few seconds at a time was cleared in its first pause. | One burst is no rhythm. | A spell under 5 s is a burst, and is followed by the wait of 25 s. |
| Slight bursts were cleared while they lasted (day 20). | The vigil sent 15 probes a second and missed most. A burst across two slots was none, and a small one was lost in the calm's sum. | It keeps its full rate for slight bursts, joins two slots, and dates the calm from the last burst. |
| A link that was down 2 s in every 8 cleared 38 s after its repair. | The wait was five times the longest pause. | After several pauses of about one length it is four times that (twice at first, which was too short), and at least 25 s. It now clears in about 31 s. |

**Tests.** `TestLossThatComesBackIsShownAndWaitedFor`, `TestLightLossOutlastsItsTrials`, `TestRegularBurstsClearWithin32Seconds`. The rule for one short spell has no test of its own.

**Wrong guess.** A spell was first timed from its trial's first burst. An outage's losses are reported late, so one of 10 s looked short and cleared late. It is timed from the onset.

**Left.** A first spell of 5 s or more still clears after 4 s of calm: nothing tells it from a repair. One run of 25 was cleared in a later pause, after a burst that fell between its trial and its vigil.
The dose test still takes a pause for a limit's, so a relapse is often `undetermined`.
Uneven pauses still wait up to 48 s. With 25 s, `TestNoVerdictEndsBeforeItsFault` would see a false all-clear.

**Cost.** A spell under 5 s, and loss that came back within 25 s, clear after 25 to 48 s and not 4. A vigil of slight bursts sends up to 360 probes a second, not 60.
