# One direction's probes made the other read Healthy

**Found by.** A tester (a model), in Chromium at b632c0dd.

**How it showed.** A link that dropped 15% in a direction that no trace takes was "Healthy" in Look up and `paths`.

**Cause.** With no flows in the typed direction, both showed the other one, with its health.

**Fix.** Fixed. They still show the other direction's flows and incidents, but its health is `unknown` unless a verdict lies on the link.

**Test.** `TestOneDirectionsProbesDoNotVouchForTheOther`.

**Cost.** A calm link that is typed in the untraced order is not green.
