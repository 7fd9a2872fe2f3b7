package verdict

// UnlikeALimit takes the place of MayBeLimit, and pages sooner.
const UnlikeALimit = "the loss began on flows that were well and has not followed their load, so it is unlikely to be a limit on probes"
