# Flaps on a timer were waited for as if they were uneven

**Found by** `TestRegularBurstsClearWithin32Seconds`, once other fixes had changed the probing.

**How it showed.** A link was down 2 s in every 8. On 6 of 10 start times its verdict was open 32 s after the last outage.

**Cause.** An outage's losses are reported late, so pauses of 6 s were timed at 5 to 7.5 s. That was too uneven for the shorter wait.

**Fix.** `regular` allows a second for it, and that second does not lengthen the wait.

**Left.** 2 of the 10 start times still clear late. On both the name is taken back first.
