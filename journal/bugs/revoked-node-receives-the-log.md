# A revoked node went on receiving the log

Found by a model's independent check of the operator's tools.

**How it showed.** Batches sent 36 s after the revocation reached its disk.

**Cause.** An outgoing stream was checked only at its handshake.

**Fix.** The check is repeated at each of the receiver's acknowledgements, of which a stream needs one every 2.5 s, and for each fetch.

**Test.** `TestAStreamEndsWhenItsReceiverIsRevoked`.

**Cost.** None.
