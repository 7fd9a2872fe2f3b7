# A slow webhook heard no more ends

A tester's webhook took 0.1 s for each alert. A restarted node had 97 ends of that day to send, and no later end arrived.

- **Cause.** A timeout counted as a receiver that is down, so the same oldest 64 alerts were posted whole for ever.
- **Fix.** A timeout, or a gateway's 504, may be due to the post, like a refusal. Its alerts go after the rest, alone and in turn.
- **Test.** `TestAWebhookTooSlowForAFullPostHearsEveryStartAndEnd`.
- **Cost.** After a receiver hangs, what it missed comes one alert to a post. Each full post to a slow one still wastes 6 s.
- **Not chosen.** Halving the post: it needs a second mechanism, and one alert that hangs the receiver would still block the rest.
